#!/usr/bin/env bash
# N2181, docs/origins.md: `verify` checks a store and repairs damage. On a witness's folder it called every image damaged, copied them all
# in and exited 0. The witness then never started again. CONTROL=1 leaves verify out.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub rc1; pub rc2; await 30 "$SB" images --check || broken check
[ "$CONTROL" = 1 ] || exits 0 verify --store sV
stop V; "$SB" witness --listen "$V" --store sV --peers "$V,$A,$B" 2>V.log &
await 10 listens "$V" || wrong "after verify, the witness does not start: $(cat V.log)"
exits 1 backup --store sV --out backup
right "the witness starts"
