#!/usr/bin/env bash
# X112: `verify` passed a lone store whose second copy of the log was damaged. CONTROL=1 leaves the damage out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag latest
for cure in check restart; do
  [ "$CONTROL" = 0 ] || break
  printf '#' | dd of=sA/log-copy/state.json bs=1 seek=70 conv=notrunc status=none
  exits 1 verify --store sA; grep -q log-copy said || wrong "verify does not name the folder: $(cat said)"
  if [ $cure = check ]; then "$SB" images --check >check.log 2>&1; else stop A; origin A; fi
  await 20 "$SB" verify --store sA || wrong "a $cure does not mend the copy"
done
exits 0 verify --store sA
right "verify checks the second copy"
