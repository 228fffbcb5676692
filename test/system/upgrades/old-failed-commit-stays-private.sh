#!/bin/bash
# N371, promise 3: a commit failed under 0.3.0, and left a name that no origin holds and nobody can attach. The upgrade must not finish it.
# It needs the repository, or SWARMBOOT_OLD set to a binary of 0.3.0.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710
HERE=$(realpath "$(dirname "$0")")
. "$HERE/../lib/farm.bash"
. "$HERE/../lib/failed-commit.bash"
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
cut_off
upgrade
judge
