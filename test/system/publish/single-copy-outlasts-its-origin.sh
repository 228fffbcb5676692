#!/bin/bash
# X5, promise 6: an image is published with --min-origins 1, and that origin's disk is lost before the other returns. The name stays, and has no data.
# See X5's file in journal/bugs. CONTROL=1 leaves it its disk.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Stated limit.
[ -n "${ISOLATED:-}" ] || { unshare -n true || exit 2; ISOLATED=1 exec unshare -n bash "$0" "$@"; }
ip link set lo up; PORT=26660
. "$(dirname "$0")/../lib/farm.bash"
witnessed $A $B; origin A; origin B; pub base; stop B; pub rc --min-origins 1
stop A; [ "$CONTROL" = 1 ] || rm -r sA; origin A; origin B
await 10 timeout 10 "$SB" export rc out.raw || wrong "the image cannot be read"
right "the image has survived"
