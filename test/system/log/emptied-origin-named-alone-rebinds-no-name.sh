#!/bin/bash
# N807, promise 7: an origin of a pair is emptied. It and the command name only that origin, so a used name gets other bytes.
# See N807's file in journal/bugs. CONTROL=1 has the command name both.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Stated limit.
[ -n "${ISOLATED:-}" ] || { unshare -n true || exit 2; ISOLATED=1 exec unshare -n bash "$0" "$@"; }
ip link set lo up; PORT=26630
. "$(dirname "$0")/../lib/farm.bash"
farm $A $B; origin A; origin B; pub rc; stop A B; rm -r sA; origin A --peers none; [ "$CONTROL" = 1 ] || farm $A
head -c 1M /dev/urandom >other.raw; "$SB" publish other.raw --format raw --name rc --to $A >said 2>&1 && wrong "rc has other bytes: $(cat said)"
right "the name kept its bytes"
