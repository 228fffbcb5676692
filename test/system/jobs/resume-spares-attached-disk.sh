#!/usr/bin/env bash
# X110, promise 5 and docs/hosts.md: "A resumed disk becomes kept again when its run ends."
# A VM has a disk that lasts, with writes. `run --resume` takes it, and the job fails before it opens the disk. The disk is deleted.
# Cause: State.JobEnded (internal/node/life/rules.go) spares only a disk that was kept before the job.
# CONTROL=1 keeps the disk first.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' || broken "a written disk"
[ "$CONTROL" = 1 ] && sb detach vm --keep
sb run rc1 --vm vm --resume -- sh -c 'sleep 1; exit 3'; code=$?
disk vm .written >/dev/null || wrong "run --resume exited $code, and deleted an attached disk with writes that its job never opened"
right "the disk is still there"
