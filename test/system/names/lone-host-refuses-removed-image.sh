#!/usr/bin/env bash
# X117, promise 7: a host that was off during an rm booted that image while no origin answered, with a warning.
# See journal/bugs/X117-host-alone-boots-removed-image.md. CONTROL=1 leaves the origin up.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc; node 1; "$SB" run rc -- true 2>said || broken run
stop 1; "$SB" rm rc >said 2>&1 || broken rm; [ "$CONTROL" = 1 ] || stop A; node 1
"$SB" attach rc --vm vm >said 2>&1 && wrong "the image is removed, and: $(cat said)"
right "the image is refused"
