#!/usr/bin/env bash
# X121, docs/hosts.md: "If a process is left using the disk, run exits 1." A job with its own PID namespace has a daemon outside,
# as libvirt would be, start its guest, and exits 0 without waiting. run exits 0, and deletes the disk under the guest.
# Cause: a client then counted only while a descendant of the job lived.
# CONTROL=1 leaves out the PID namespace.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
(await 20 test -s uri; exec timeout 60 setpriv --pdeathsig KILL stdbuf -oL qemu-io -f raw -c 'write -P 7 0 64k' -c 'sleep 60000' "$(cat uri)" >guest.log 2>&1) & guest=$! # timeout forks, so the guest is younger than the job
container="unshare --pid --fork --mount-proc"; [ "$CONTROL" = 1 ] && container=
timeout 40 $container "$SB" run rc1 --vm vm -- sh -c 'echo "$SWARMBOOT_URI" >uri; until grep -qs wrote guest.log; do sleep .1; done' >said 2>&1; code=$?
kill -0 $guest && grep -q wrote guest.log || broken "the guest"
[ $code = 0 ] && wrong "run exited 0 while its guest still used the disk"
right "run exited $code"
