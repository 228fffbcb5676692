#!/usr/bin/env bash
# N2262, docs/hosts.md: a job that leaves a process using the disk does not pass.
# A job in a container leaves a guest outside, and ends while the node is down for over 15 s. It exits 0.
# Cause: `run` took the node's silence to mean that there was no guest.
# CONTROL=1 has the node back at once.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
mkfifo go
# shellcheck disable=SC2016
unshare --pid --fork --mount-proc "$SB" run rc1 -- sh -c 'echo "$SWARMBOOT_URI" >uri; read -r _ <go' >job.log 2>&1 & job=$!
await 30 test -s uri || broken "the job"
stdbuf -oL qemu-io -f raw -c 'write 0 64k' -c 'sleep 200000' "$(cat uri)" >guest.log 2>&1 &
await 30 grep -q wrote guest.log || broken "the guest"
stop 1; echo >go
[ "$CONTROL" = 1 ] || sleep 17
node 1
wait $job && wrong "the job passed with its guest left running"
right "the job has not passed"
