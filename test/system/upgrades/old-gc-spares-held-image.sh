#!/usr/bin/env bash
# N1781, promise 6: gc takes nothing that a standalone run reads, although a sweep of 0.5.0 lists no holds and the origin then restarts.
# That release's gc --keep-last would remove the image's name, and is refused (N2740).
# CONTROL=1 uses today's gc.
. "${LIB:?}/preamble.bash"
release 88dce62a; [ "$CONTROL" = 1 ] && OLD=$SB
farm $A; origin A; SIZE=16M pub rc1; pub rc2
"$SB" run rc1 --standalone -- sh -c 'touch started; until [ -e go ] || [ ! -e started ]; do sleep .1; done
  timeout 30 qemu-img compare -f raw -F raw "$SWARMBOOT_URI" rc1.raw' >job.log 2>&1 & job=$!
await 20 test -e started || broken job
"$OLD" gc --keep-last 1 >said 2>&1 || grep -q 'older than 0.6.0' said || broken "gc: $(cat said)"
"$SB" images | grep -q '^rc1 ' || wrong "gc has removed the name of an image that a job reads"
await 20 "$SB" rm rc1 && await 20 "$OLD" gc || broken "rm, or gc"
stop A; origin A
held() { "$SB" gc --dry-run --json | grep -q '"readers"'; }; await 15 held
await 20 "$SB" gc || broken gc
touch go; wait $job || wrong "the job could not read its disk, and exited $?"
right "the job read its whole disk"
