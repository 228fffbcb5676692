#!/usr/bin/env bash
# N2171, docs/hosts.md: at a job's end, `run` waits up to 15 s for a node that is restarting.
# The node restarts while `run --commit` publishes the disk. The job exits 75, with no image.
# Cause: only the detaches were repeated over a restart.
# CONTROL=1 leaves the restart out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
commits() { "$SB" vms --json | jq -e "[.. | .pid? // empty] | index($job)"; }
# shellcheck disable=SC2016
"$SB" run rc1 --vm vm --commit rc2 -- sh -c 'qemu-io -f raw -c "read 0 4M" -c "write -P 2 0 1M" "$0" && kill -STOP "$1"' '{uri}' "${PID[A]}" >run.log 2>&1 & job=$!
await 30 commits || broken "the commit"
[ "$CONTROL" = 1 ] || SIG=KILL stop 1
kill -CONT "${PID[A]}"
[ "$CONTROL" = 1 ] || node 1
wait $job || wrong "the job exited $?: $(tail -n 1 run.log)"
exits 0 run rc2 --vm vm -- qemu-io -f raw -c 'read -P 2 0 1M' '{uri}'
right "the job has published its disk"
