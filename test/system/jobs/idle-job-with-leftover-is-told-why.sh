#!/usr/bin/env bash
# X122: a job that never used its disk and left a watchdog failed or passed by its arguments, and was told that the disk was in use.
# Nothing tells that watchdog from a script that will start the guest, so such a job fails whatever its arguments, and is told why.
# CONTROL=1 leaves those jobs out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
watchdog='(sleep 600; true) &'
for argument in '{uri}' plain; do
  if [ "$CONTROL" != 1 ]; then
    exits 1 run rc1 -- sh -c "$watchdog" "$argument"
    grep -q 'nothing has used the disk' said || wrong "the reason is: $(cat said)"
  fi
  exits 0 run rc1 -- sh -c true "$argument"
  exits 0 run rc1 -- sh -c "$watchdog qemu-io -f raw -c 'read 0 4k' \"\$SWARMBOOT_URI\"" "$argument"
done
right "only the jobs that left a process beside an unused disk have failed"
