#!/usr/bin/env bash
# N440, promise 3: a commit is killed under 0.3.0, between its name and its record, and nobody can attach it. After the upgrade,
# `verify` must not "repair" it.
. "${LIB:?}/preamble.bash"
release 352526e; . "$LIB/failed-commit.bash"
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
cut_off_commit
upgrade
"$SB" attach "$name" --vm early --data n2 >/dev/null 2>&1 && broken "it could be attached before verify"
"$SB" images --check
"$SB" verify --store sA --origins $B
sleep 3
judge
