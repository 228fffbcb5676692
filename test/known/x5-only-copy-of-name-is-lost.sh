#!/bin/bash
# C1, I1 (known bug X5): rc1 is published with --min-origins 1 while B is down, and A then loses its disk. The name is gone without a
# warning, and can be bound to other bytes. Cause: no copy is left (journal/bugs/X5-only-origin-with-a-name.md).
# CONTROL=1 lets B come back before the disk is lost.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26480
. "$(dirname "$0")/farm.bash"
farm $A $B; origin A; origin B; pub rc0; stop B; pub rc1 --min-origins 1
[ $CONTROL = 1 ] && { origin B; await 30 "$SB" images --check || broken check; stop B; }
stop A; rm -rf sA; origin A; origin B; await 30 "$SB" images --check || broken check
head -c 4M /dev/urandom >other.raw
"$SB" publish other.raw --format raw --name rc1 >/dev/null 2>&1 || right "the name is taken"
wrong "rc1 was confirmed, and now names other bytes"
