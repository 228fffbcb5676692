#!/usr/bin/env bash
# X111: the nightly backup of a dead member exited 0 for as long as the farm made no change. CONTROL=1 leaves the member up.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub rc1
await 30 "$SB" backup --store sB --out monday || broken backup
[ "$CONTROL" = 0 ] || right "the backup of a running member passes"
SIG=KILL stop B
judged() { "$SB" backup --store sB --out tuesday >said 2>&1 || ! grep -q 'has not confirmed' said; }
await 30 judged || broken "the others are no majority: $(cat said)"
grep -q 'no origin runs on the store' said || wrong "the backup of a dead member says: $(cat said)"
exits 0 backup --store sB --out tuesday --unconfirmed
right "the backup of a dead member fails"
