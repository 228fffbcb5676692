#!/usr/bin/env bash
# X139: a rebuild overlooks the witness's folder, so the farm keeps the old names, with no piece of their images.
# A publish under such a name was refused with advice on codecs, and no word of the witness.
# CONTROL=1 empties the witness too.
. "${LIB:?}/preamble.bash"
begin() { witnessed $A $B; origin A; origin B; }
rebuild() { stop A B V; rm -r "$@"; begin; }
decided() { "$SB" publish other.raw --format raw --name rc1 >said 2>&1; code=$?; [ $code != 75 ]; }
begin; pub rc1 --tag latest; await 30 "$SB" images --check || broken check; head -c 4M /dev/urandom >other.raw
if [ "$CONTROL" = 0 ]; then
  stop B; await 30 "$SB" tag rc1 other || broken tag; origin B # so the witness has saved the name
  rebuild sA sB
  asks() { ! decided && grep -q 'rebuild.*witness' said; } # N2802: a majority has been emptied
  await 30 asks || wrong "before the loss is accepted, publish says: $(cat said)"
  wait_for sb forget --lost-history
  await 30 decided && [ $code = 1 ] && grep -q witness said || wrong "publish says: $(cat said)"
fi
rebuild sA sB sV
await 30 decided && [ $code = 0 ] || wrong "after a whole rebuild, publish says: $(cat said)"
right "the refusal names the cure, which frees the name"
