#!/usr/bin/env bash
# N371, promise 3: a commit failed under 0.3.0, and left a name that no origin holds and nobody can attach. The upgrade must not finish it.
. "${LIB:?}/preamble.bash"
release 352526e; . "$LIB/failed-commit.bash"
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
cut_off_commit
upgrade
judge
