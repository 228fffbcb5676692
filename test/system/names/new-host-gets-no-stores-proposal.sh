#!/usr/bin/env bash
# X9, promise 7: an origin's folder is replaced by one that `publish --store` has filled, with other bytes under a used name. While its peer
# was off, a new host got those, with a warning. See X9's file in journal/bugs. CONTROL=1 leaves the peer up.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc; stop B; [ "$CONTROL" = 1 ] || stop A
rm -r sB rc.raw; pub rc --store sB --origins none; origin B; node 1
uri=$("$SB" attach rc --data n1 --vm vm 2>said) && same rc.raw "$uri" && wrong "rc has the other bytes: $(cat said)"
right "the other bytes are not given"
