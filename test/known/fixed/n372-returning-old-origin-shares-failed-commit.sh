#!/bin/bash
# Promise 3: A is upgraded, and B is down with the third release. `commit --min-origins 1` is accepted, is killed, and shows as (unfinished). Once B
# is back, any host reads the guest's writes. Cause: Replica.meet (origin/catalog/decide.go) sets `older` only for origins that answer, and B
# echoes the name without Unfinished, which Name.join takes for a finished commit. CONTROL=1 upgrades B before it comes back.
# Usage: $0 PATH_TO_SWARMBOOT, from the repository, or with SWARMBOOT_OLD set to a 352526e binary.
# Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710
HERE=$(realpath "$(dirname "$0")")
. "$HERE/../farm.bash"
. "$HERE/failed-commit.bash"
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
stop A; BIN=$SB; origin A; sleep 2; stop B
"$SB" attach rc1 --vm first --data n1 >/dev/null 2>&1 || broken attach
"$SB" commit first --name first --data n1 --min-origins 1 >first.log 2>&1 || { grep -q upgrade first.log && right "$(cat first.log)"; broken commit; }
cut_off --min-origins 1
[ "$CONTROL" = 1 ] || BIN=$OLD
origin B; sleep 4
judge
