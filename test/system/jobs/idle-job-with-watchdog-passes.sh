#!/usr/bin/env bash
# X122, L10: a sound job fails if it never uses its disk, has it among its arguments, and leaves a watchdog subshell.
# Cause: nothing tells that subshell from one that will start a guest.
# CONTROL=1 leaves the watchdog out.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
job='(sleep 600; true) &'; [ "$CONTROL" = 1 ] && job=true
exits 0 run rc1 --data n1 -- sh -c "$job" '{uri}'
right "the job passed"
