#!/usr/bin/env bash
# N1781, promise 6: gc takes nothing that a standalone run reads. The nightly gc still has 0.5.0. It runs, the origin restarts,
# and the next gc frees the image under the job, with no grace. Today's gc does the same while any member has 0.5.0.
# Cause: that sweep has no holds, so the log calls the image freed, and Catalog.Readable then refuses to renew the hold.
# CONTROL=1 uses today's gc.
. "${LIB:?}/preamble.bash"
release 88dce62a; [ "$CONTROL" = 1 ] && OLD=$SB
farm $A; origin A; SIZE=16M pub rc1; pub rc2
"$SB" run rc1 --standalone -- sh -c 'touch started; until [ -e go ] || [ ! -e started ]; do sleep .1; done
  timeout 30 qemu-img compare -f raw -F raw "$SWARMBOOT_URI" rc1.raw' >job.log 2>&1 & job=$!
await 20 test -e started && await 20 "$OLD" gc --keep-last 1 || broken "the job, or gc"
stop A; origin A
held() { "$SB" gc --dry-run --json | grep -q '"readers"'; }; await 15 held
await 20 "$SB" gc || broken gc
touch go; wait $job || wrong "the job could not read its disk, and exited $?"
right "the job read its whole disk"
