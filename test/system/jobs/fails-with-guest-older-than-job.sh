#!/usr/bin/env bash
# X121: a process outside a job, and older than it, becomes the job's guest. The job exits 0 without waiting, and so did run.
# Cause: only a writer that was no older than the job counted as its guest. CONTROL=1 forks the guest once the job has started.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
fork=(); [ "$CONTROL" = 0 ] || fork=(timeout 60 setpriv --pdeathsig KILL)
(await 30 test -s uri; exec "${fork[@]}" stdbuf -oL qemu-io -f raw -c 'write -P 7 0 64k' -c 'sleep 60000' "$(cat uri)" >guest.log 2>&1) &
sleep .1 # a process's age is known in ticks of 10 ms
timeout 50 unshare --pid --fork --mount-proc "$SB" run rc1 --vm vm -- sh -c 'echo "$SWARMBOOT_URI" >uri; until grep -qs wrote guest.log; do sleep .1; done' >said 2>&1; code=$?
grep -q wrote guest.log || broken "the guest"
[ $code = 0 ] && wrong "run exited 0 while its guest still used the disk"
right "run exited $code"
