#!/usr/bin/env bash
# X140, L1: after a node is killed and comes back with another /dev/shm, `detach` of an idle disk exits 75.
# Cause: nothing is left to show that the last run served no reader whom it could not note.
# CONTROL=1 keeps /dev/shm.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
exits 0 attach rc1 --vm vm --data n1
SIG=KILL stop 1
[ "$CONTROL" = 1 ] || mount -t tmpfs none /dev/shm || broken mount
node 1
exits 0 detach vm --data n1
right "the disk is deleted"
