#!/usr/bin/env bash
# N3722: one team publishes exactly the bytes of the first leaf of a common base's index. Another team's commit of that base is then refused.
# Cause: that leaf is now the root of another's image, and a commit keeps it without ever having had it (Guard.CheckImage in internal/origin/teams).
# CONTROL=1 first publishes the base under the second team's prefix.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A; node 1
for team in a b; do sb keygen --from k --role contributor --prefix $team- --out $team.key || broken keygen; done
python3 - <<'END' || broken images
import random
for name, pieces in ("base.raw", 1100), ("slice.raw", 1024):
    random.seed(2) # with these bytes, the first leaf has the most rows that one can have
    with open(name, "wb") as image:
        for n in range(pieces): image.seek(n << 19); image.write(random.randbytes(4096))
END
pub base
sb run base --commit b-before --key b.key -- true && sb rm b-before || broken "a commit before the slice: $(cat said)"
sb publish slice.raw --format raw --name a-slice --key a.key || broken "the slice: $(cat said)"
[ "$CONTROL" != 1 ] || exits 0 publish base.raw --format raw --name b-base --key b.key
if ! sb run base --commit b-after --key b.key -- true; then
  grep -q "takes in an image outside" said || broken "the commit: $(cat said)"
  wrong "team a's image has had team b's commit refused"
fi
right "team b has committed"
