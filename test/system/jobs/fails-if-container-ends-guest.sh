#!/usr/bin/env bash
# X51: A job passes although its guest was killed, if its command is a container whose first process is a script that does not wait for the guest.
# Cause: the kernel ends the guest with the container, before the command exits, so `run` finds no leftover.
# CONTROL=1 leaves the container out.
# Stated limit.
# docs/promises.md states it under "A job's command must wait for its guest".
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
container=(unshare --pid --fork); [ "$CONTROL" = 1 ] && container=()
"$SB" run rc1 --data n1 -- "${container[@]}" sh -c '"$@"; true' sh qemu-system-x86_64 -nodefaults -display none -S -daemonize -drive '{drive}' >job.log 2>&1 &&
  wrong "the job passed, and its guest was killed"
grep -q 'has not passed' job.log && right "the job failed"
broken "the job"
