#!/usr/bin/env bash
# X114, promise 6: neither rm nor gc takes data that a disk needs. `help rm` says that VMs on a removed image go on working.
# While a job of `run --standalone` runs, its image is removed and collected. The job's reads hang, and fail after five minutes.
# Cause: such a run makes no claim in the catalogue (Origin.resolve in internal/origin/resolve.go notes only hosts), so State.sweep frees it.
# CONTROL=1 leaves out the gc.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=16M pub rc1
"$SB" run rc1 --standalone -- sh -c 'touch started; until [ -e go ]; do sleep .1; done
  timeout 40 qemu-img compare -f raw -F raw "$SWARMBOOT_URI" rc1.raw' >job.log 2>&1 & job=$!
await 20 test -e started && sb rm rc1 || broken "the job, or rm"
[ "$CONTROL" = 1 ] || sb gc
touch go; wait $job || wrong "the job could not read its disk in 40 s, and exited $?"
right "the job read its whole disk"
