#!/usr/bin/env bash
# N2161, docs/hosts.md: a restart of the node only pauses the guest.
# A job closes its file and exits 0 after a restart of the node, before the file's server has reconnected. `run` calls that server a leftover,
# or ends it so early that `--commit` refuses the disk.
# CONTROL=1 does not hold the server back.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
mkfifo go
# shellcheck disable=SC2016
"$SB" run rc1 --vm vm --file disk --commit rc2 -- sh -c 'exec 3<>disk; echo done >&3; echo $PPID >keeper; read -r _ <go' >run.log 2>&1 & job=$!
await 30 test -s keeper || broken "the job"
server=$("$SB" vms --json | jq -e 'first(.. | select(.role? == "writer") | .pid)') || broken "the file's server"
[ "$CONTROL" = 1 ] || prlimit --pid "$server" --nofile=3: || broken prlimit # it then still answers for its file, but cannot dial
stop 1; node 1; echo >go
await 30 test ! -e "/proc/$(cat keeper)" || broken "the job's verdict"
await 4 test ! -e "/proc/$server" # which it would be by now, if `run` did not wait
prlimit --pid "$server" --nofile=256:
wait $job || wrong "a sound job exited $?: $(cat run.log)"
right "the job has published its disk"
