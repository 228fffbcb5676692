#!/bin/bash
# X134: all three members restart, and one stays away. The other two are a majority, and give no tag.
# See journal/bugs/X134-tags-stop-though-an-origin-is-up.md. CONTROL=1 starts all three.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Open bug.
[ -n "${ISOLATED:-}" ] || { unshare -n true || exit 2; ISOLATED=1 exec unshare -n bash "$0" "$@"; }
ip link set lo up; PORT=26620
. "$(dirname "$0")/../lib/farm.bash"
witnessed $A $B; origin A; origin B; pub rc --tag latest; stop A B V
witnessed $A $B; origin A; [ "$CONTROL" = 1 ] && origin B
await 10 "$SB" export latest out.raw || wrong "two of three members are up, and give no tag"
right "the tag is given"
