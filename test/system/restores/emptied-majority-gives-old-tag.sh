#!/usr/bin/env bash
# N2802, a limit of promise 7: an origin is off while a tag moves. The other origin and the witness then lose their stores, and it returns.
# They take its log, and the old tag is confirmed. CONTROL=1 leaves the witness its store.
# Stated limit.
# docs/promises.md states it under "A change is lost if every member that has it loses it".
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub good; pub bad --tag latest; wait_for "$SB" images --check
stop A; wait_for "$SB" tag good latest
stop B V; rm -r sB; [ "$CONTROL" = 1 ] || rm -r sV
witness; origin A; origin B
woken() { sb tag bad probe || grep -q -- --lost-history said; }
wait_for woken; gives latest bad && wrong "the tag was rolled back to good, and export wrote bad"
right "the old tag is not given"
