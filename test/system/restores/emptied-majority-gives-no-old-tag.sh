#!/usr/bin/env bash
# N2802: an origin is off while a tag moves. The other origin and the witness then lose their stores, and it returns. They take its log,
# but confirm nothing until the loss is accepted, although the witness restarts before the emptied origin is back.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub good; pub bad --tag latest; wait_for "$SB" images --check
stop A; wait_for "$SB" tag good latest
stop B V; rm -r sB sV
witness; origin A; wait_for test -e sV/state.json; stop V; witness; origin B
woken() { sb tag bad probe || grep -q -- --lost-history said; }
wait_for woken
grep -q 'empty or damaged stores' said || wrong "the farm does not say that stores were lost: $(cat said)"
gives latest bad && wrong "the tag was rolled back to good, and export wrote bad"
wait_for sb forget --lost-history
grep -q backup said && wrong "no backup was restored, but: $(cat said)"
wait_for sb tag good latest
wait_for gives latest good
right "the old tag is not given, and the farm goes on once the loss is accepted"
