#!/usr/bin/env bash
# N2260, docs/hosts.md: if publishing is cancelled, the disk is kept.
# The command of a job in a container exits 0 while the node is down, and `run` then gets TERM. The disk is neither published nor kept.
# Cause: such a job waits for the node before its verdict, so the cancel failed it.
# CONTROL=1 leaves the container out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
container=(unshare --pid --fork --mount-proc); [ "$CONTROL" != 1 ] || container=(unshare --fork)
mkfifo go
# shellcheck disable=SC2016
"${container[@]}" "$SB" run rc1 --vm vm --commit rc2 -- sh -c 'qemu-io -f raw -c "write -P 2 0 1M" "$0" && touch written && read -r _ <go' '{uri}' >run.log 2>&1 & job=$!
await 30 rm written || broken "the job"
stop 1; echo >go
await 13 grep -q 'waiting for the node' run.log
kill "$(pgrep -P $job)"; node 1
wait $job && right "the job has committed before it heard of the cancel"
uri=$("$SB" detach vm --keep) || wrong "the disk has gone: $(cat run.log)"
qemu-io -r -f raw -c 'read -P 2 0 1M' "$uri" >io.log || wrong "the disk lacks the job's write"
right "the disk is kept"
