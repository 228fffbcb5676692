#!/usr/bin/env bash
# N1821: docs/origins.md: of two changed copies of a lone store, the operator gives one's changes up by moving its log away.
# That copy's `rm` then removed the image from the farm, which had never removed it.
# Cause: a tombstone counted as of another history only if a log in lost-logs had it.
# CONTROL=1 moves a tag instead.
. "${LIB:?}/preamble.bash"
echo "origins = [\"$A\"]" >sb.toml; origin A; pub b1 --tag latest; pub b2; stop A; snapshot sA sB; origin A; origin B
change=(rm b2); [ "$CONTROL" = 0 ] || change=(tag b2 other)
await 10 "$SB" "${change[@]}" --origins $B || broken "changing the copy"
for tag in one two; do await 10 "$SB" tag b1 $tag || broken tag; done
stop A B; farm $A $B; origin A; origin B
stop B; mkdir old; mv sB/log.json sB/state.json old
origin B
# gc has each origin look at its tombstones.
await 30 "$SB" forget --lost-history && await 30 "$SB" gc || broken joining
await 30 "$SB" images --check || wrong "the check fails: $("$SB" images --check 2>&1)"
exits 0 export b2 out.raw --origins $B; cmp -s b2.raw out.raw || wrong "b2 has other bytes"
right "the copy's removal was given up with its log"
