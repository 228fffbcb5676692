#!/bin/bash
# N2200: a tag moves while one origin is off. The other two members are then lost, and `forget --force` has that origin go on alone.
# It confirms the tag's earlier image. See journal/bugs/N2200-force-gives-up-missed-changes.md. CONTROL=1 lets it catch up first.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
[ -n "${ISOLATED:-}" ] || { unshare -n true || exit 2; ISOLATED=1 exec unshare -n bash "$0" "$@"; }
ip link set lo up; PORT=22000
. "$(dirname "$0")/farm.bash"
witnessed $A $B; origin A; origin B; pub good; pub bad --tag latest; await 30 "$SB" images --check || broken check
stop A; await 30 "$SB" tag good latest || broken "the rollback"
[ "$CONTROL" = 0 ] || { origin A; await 30 "$SB" images --check || broken "catching up"; stop A; }
stop B V; origin A
await 30 "$SB" forget --force $B && await 30 "$SB" export latest out.raw || broken "going on alone"
cmp -s good.raw out.raw || wrong "the rollback is undone"
right "the rollback stands"
