#!/usr/bin/env bash
# N2185, docs/keys.md: `farm` with a pipeline's key checks that key's step of a rotation. After step 3 it passed a key of step 2,
# which still believes any origin of the leaked farm. CONTROL=1 leaves the origin at step 1.
. "${LIB:?}/preamble.bash"
key() { "$SB" keygen --out "$@" >/dev/null || broken keygen; }
key new; key step2.key --from new --role publisher --trust k; key step3.key --from new --role publisher
if [ "$CONTROL" = 1 ]; then key origin.key --from k --role origin --trust new; else key origin.key --from new --role origin; fi
farm $A; origin A --key origin.key; await 30 "$SB" farm --key step2.key || broken farm
exits 0 farm --key step2.key; grep -q 'another step' said || wrong "farm passes a key that missed a step"
[ "$CONTROL" = 1 ] || { exits 0 farm --key step3.key; grep -q 'another step' said && wrong "farm warns of a key that has had every step"; }
right "farm names the key that missed a step"
