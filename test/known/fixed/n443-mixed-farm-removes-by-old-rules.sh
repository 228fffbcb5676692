#!/bin/bash
# CHANGELOG.md, step 4: "Until the last is upgraded, rm, gc --keep-last, commit and images --check are refused." If the origin whose address sorts last is
# upgraded first, this release's `rm` and `gc --keep-last` go through, by the third release's rules: here gc removes for good the name of an image that a
# stopped host could be using, which this release keeps. Cause: originapi.order sends the command to the first origin, and only a deciding origin of this
# release checks its peers' rules. CONTROL=1 upgrades the other origin first. It needs SWARMBOOT_OLD, a 352526e binary, or the repository.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710
. "$(dirname "$0")/../farm.bash"
third_release
farm $A $B; BIN=$OLD; origin A; origin B; node 1; pub rc1; pub rc2; pub rc3; sleep 1; stop 1
first=B; [ "$CONTROL" = 1 ] && first=A
BIN=$SB; stop $first; origin $first; sleep 2
"$SB" rm rc2; rm=$?; "$SB" gc --keep-last 1
[ $rm != 0 ] && "$SB" images | grep -q rc1 && right "nothing was removed"
wrong "beside an origin of the third release, rm exited $rm, and the images are now: $("$SB" images | awk 'NR>1 {print $1}' | xargs)"
