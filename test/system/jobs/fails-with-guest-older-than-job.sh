#!/bin/bash
# X121: a process outside a job, and older than it, becomes the job's guest. The job exits 0 without waiting, and so does run.
# Cause: only a writer that is no older than the job counts as its guest. CONTROL=1 forks the guest once the job has started.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Open bug.
. "$(dirname "$0")/../lib/start-store.bash"
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; farm $A; sb keygen --out k || broken keygen; origin A
head -c 4M /dev/urandom >rc1.raw; await 10 sb publish rc1.raw --force-raw --name rc1 || broken publish
"$SB" node --listen 127.0.0.1:7411 --memory 128MiB --no-keep-awake 2>node.log &
await 30 "$SB" status || broken node
fork=(); [ "$CONTROL" = 0 ] || fork=(timeout 60 setpriv --pdeathsig KILL)
(await 30 test -s uri; exec "${fork[@]}" stdbuf -oL qemu-io -f raw -c 'write -P 7 0 64k' -c 'sleep 60000' "$(cat uri)" >guest.log 2>&1) &
sleep .1 # a process's age is known in ticks of 10 ms
timeout 50 unshare --pid --fork --mount-proc "$SB" run rc1 --vm vm -- sh -c 'echo "$SWARMBOOT_URI" >uri; until grep -qs wrote guest.log; do sleep .1; done' >said 2>&1; code=$?
grep -q wrote guest.log || broken "the guest"
[ $code = 0 ] && wrong "run exited 0 while its guest still used the disk"
right "run exited $code"
