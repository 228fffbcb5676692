#!/usr/bin/env bash
# X5, promise 6: an image is published with --min-origins 1, and that origin's disk is lost before the other returns. The name stays, and has no data.
# See X5's file in journal/bugs. CONTROL=1 leaves it its disk.
# Stated limit.
# docs/promises.md states it under "An image is lost with its last copy".
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub base; stop B; pub rc --min-origins 1
stop A; [ "$CONTROL" = 1 ] || rm -r sA; origin A; origin B
await 10 timeout 10 "$SB" export rc out.raw || wrong "the image cannot be read"
right "the image has survived"
