#!/bin/bash
# X117, promise 7: a host that was off during an rm boots that image while no origin answers, with a warning.
# See journal/bugs/X117-host-alone-boots-removed-image.md. CONTROL=1 leaves the origin up.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Open bug.
[ -n "${ISOLATED:-}" ] || { unshare -n true || exit 2; ISOLATED=1 exec unshare -n bash "$0" "$@"; }
ip link set lo up; PORT=26610
. "$(dirname "$0")/../lib/farm.bash"
export SWARMBOOT_DATA=$W/n1; farm $A; origin A; pub rc; node 1; "$SB" run rc -- true 2>said || broken run
stop 1; "$SB" rm rc >said 2>&1 || broken rm; [ "$CONTROL" = 1 ] || stop A; node 1
"$SB" attach rc --vm vm >said 2>&1 && wrong "the image is removed, and: $(cat said)"
right "the image is refused"
