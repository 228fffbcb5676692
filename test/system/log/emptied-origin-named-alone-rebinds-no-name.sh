#!/usr/bin/env bash
# N807, promise 7: an origin of a pair is emptied. It and the command name only that origin, so a used name gets other bytes.
# See N807's file in journal/bugs. CONTROL=1 has the command name both.
# Stated limit.
# docs/promises.md states it under "An empty origin with no peers is a new farm".
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc; stop A B; rm -r sA; origin A --peers none; [ "$CONTROL" = 1 ] || farm $A
head -c 1M /dev/urandom >other.raw; "$SB" publish other.raw --format raw --name rc --to $A >said 2>&1 && wrong "rc has other bytes: $(cat said)"
right "the name kept its bytes"
