#!/bin/bash
# Promise 3: a commit failed under the third release, and left a name that no origin holds and nobody can attach. Upgrading the origins finishes
# it, and any host reads the guest's writes. Cause: Origin.finishPublishes (origin/finish.go) shelves every unheld record, also one with Commit
# whose name is not Unfinished because the third release bound it. CONTROL=1 restarts the origins without upgrading them.
# Usage: $0 PATH_TO_SWARMBOOT, from the repository, or with SWARMBOOT_OLD set to a 352526e binary.
# Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710
HERE=$(realpath "$(dirname "$0")")
. "$HERE/../farm.bash"
. "$HERE/failed-commit.bash"
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
cut_off
[ "$CONTROL" = 1 ] || BIN=$SB
stop A; origin A; sleep 2; stop B; origin B; sleep 5
judge
