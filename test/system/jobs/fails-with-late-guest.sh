#!/usr/bin/env bash
# X50: A job passes although its guest never ran, if the guest's starter sleeps through the job's end after the disk has been used.
# Cause: nothing tells such a process from a watchdog, so `run` ends it as a harmless leftover.
# CONTROL=1 starts the guest at once.
# Stated limit.
# docs/promises.md states it under "A job's command must wait for its guest".
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
cat >job.sh <<'END'
qemu-io -f raw -c 'read 0 4k' "$SWARMBOOT_URI" || exit 9
(sleep "$1"; qemu-io -f raw -c 'sleep 600000' "$SWARMBOOT_URI") &
END
"$SB" run rc1 --data n1 -- sh job.sh $((CONTROL ? 0 : 600)) >job.log 2>&1
case $? in
0) wrong "the job passed, and its guest never started" ;;
1) right "the job failed" ;;
*) broken "the job" ;;
esac
