#!/bin/bash
# N440, promise 3: a commit is killed under 0.3.0, between its name and its record, and nobody can attach it. After the upgrade,
# `verify` must not "repair" it. It needs the repository, or SWARMBOOT_OLD set to a binary of 0.3.0.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710
HERE=$(realpath "$(dirname "$0")")
. "$HERE/../lib/farm.bash"
. "$HERE/../lib/failed-commit.bash"
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
cut_off
upgrade
"$SB" attach "$name" --vm early --data n2 >/dev/null 2>&1 && broken "it could be attached before verify"
"$SB" images --check
"$SB" verify --store sA --origins $B
sleep 3
judge
