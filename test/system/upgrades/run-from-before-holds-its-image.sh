#!/usr/bin/env bash
# N1780, promise 6: gc takes nothing that a standalone run reads. A run that began while the origin had 0.6.0 keeps its image
# after the upgrade.
# CONTROL=1 begins with today's origin.
. "${LIB:?}/preamble.bash"
release 7247799c; [ "$CONTROL" = 1 ] && OLD=$SB
farm $A; BIN=$OLD origin A; SIZE=16M pub rc1
"$SB" run rc1 --standalone -- sh -c 'touch started; until [ -e go ] || [ ! -e started ]; do sleep .1; done
  timeout 30 qemu-img compare -f raw -F raw "$SWARMBOOT_URI" rc1.raw' >job.log 2>&1 & job=$!
await 20 test -e started || broken job
stop A; origin A; await 20 "$SB" rm rc1 || broken rm
held() { "$SB" gc --dry-run | grep -q 'reads it'; }; await 15 held
await 20 "$SB" gc --grace 0 || broken gc
touch go; wait $job || wrong "the job could not read its disk, and exited $?"
right "the job read its whole disk"
