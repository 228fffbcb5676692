#!/usr/bin/env bash
# X103, promise 7: every member is restored from a copy that `backup` has not made, and no host that heard of the later rollback calls.
# The old tag was confirmed. See journal/copied-logs.md. CONTROL=1 leaves one origin its disk.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub good; pub bad --tag latest; stop A; cp -a sA backup; origin A
await 30 "$SB" tag good latest || broken tag; stop A B; rm -r sA; mv backup sA; [ "$CONTROL" = 1 ] || rm -r sB
woken() { sb tag bad probe || grep -q -- --lost-history said; }
origin A; origin B; await 60 woken || wrong "the farm does not wake: $(cat said)"
gives latest bad && wrong "the tag was rolled back to good, and export wrote bad"
[ "$CONTROL" = 1 ] || { wait_for "$SB" forget --lost-history; await 30 gives latest bad || wrong "the farm does not go on: $(cat said)"; }
right "the old tag is not given"
