#!/usr/bin/env bash
# N2730, promise 7: the witness is off while a tag moves. One origin is then restored from a backup, the other is emptied, and the
# witness returns. Its log had all that the backup had, so it ended the backup's mark, and the old tag was confirmed.
# See journal/copied-logs.md. CONTROL=1 empties the witness too.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub good; pub bad --tag latest; wait_for "$SB" backup --store sA --out backup
pub later; wait_for "$SB" images --check; stop V; wait_for "$SB" tag good latest
stop A B; rm -r sA sB; cp -a backup sA; [ "$CONTROL" = 0 ] || rm -r sV
witness; origin A; origin B
woken() { sb tag bad probe || grep -q -- --lost-history said; }
await 60 woken || wrong "the farm does not wake: $(cat said)"
gives latest bad && wrong "the tag was rolled back to good, and export wrote bad"
wait_for "$SB" forget --lost-history; await 30 gives latest bad || wrong "the farm does not go on: $(cat said)"
right "the old tag is not given"
