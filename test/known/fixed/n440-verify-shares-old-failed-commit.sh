#!/bin/bash
# Promise 3, and N371 again: a commit is killed under the third release, between its name and its record, and nobody can attach it. After the
# upgrade `images --check` never passes, and the runbook's `verify` calls the image damaged and "repairs" it. Any host then reads the guest's writes.
# Cause: verifyCommand.Run (cli/verify.go) restores the record of every name in catalog.json whose pieces are there. N371's fix exempts such a
# commit only in finishPublishes. CONTROL=1 leaves out `verify`. The third release's own `verify` shares nothing.
# Usage: $0 PATH_TO_SWARMBOOT, from the repository, or with SWARMBOOT_OLD set to a 352526e binary.
# Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710
HERE=$(realpath "$(dirname "$0")")
. "$HERE/../farm.bash"
. "$HERE/failed-commit.bash"
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
cut_off
BIN=$SB; stop A; origin A; sleep 2; stop B; origin B; sleep 5
"$SB" attach "$name" --vm early --data n2 >/dev/null 2>&1 && broken "it could be attached before verify"
"$SB" images --check
[ "$CONTROL" = 1 ] || "$SB" verify --store sA --origins $B
sleep 3
judge
