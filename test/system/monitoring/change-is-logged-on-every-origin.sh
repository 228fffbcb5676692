#!/usr/bin/env bash
# X131: only the origin that took a command logged who gave it, so that record was lost with one machine's log.
# CONTROL=1 searches both logs together.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role publisher --label ci --out ci.key >/dev/null || broken keygen
farm $A $B; origin A; origin B; pub rc1
await 15 "$SB" rm rc1 --key ci.key || broken rm
tells() { grep -q 'removed.*key=ci' "$@"; }
await 5 tells A.log B.log || wrong "no origin has logged the removal"
[ "$CONTROL" = 1 ] || { await 3 tells A.log && await 3 tells B.log; } || wrong "only one origin has logged who removed the image"
right "the removal is logged"
