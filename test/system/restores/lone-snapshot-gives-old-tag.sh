#!/usr/bin/env bash
# X62, the limit of promise 7: an origin returns on a device's snapshot from when it was alone, with the settings of that time, while
# its peer is down. Nothing that it or a new host has tells of the peer, so it gives an old tag. CONTROL=1 gives it today's peers.
# Stated limit.
# docs/promises.md states it under "A storage snapshot cannot be told from the original".
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; pub rc2 --tag latest; stop A; snapshot sA backup
farm $A $B; origin A; origin B; wait_for "$SB" tag rc1 latest; stop A B; rm -r sA; mv backup sA
[ "$CONTROL" = 1 ] && origin A || origin A --peers none
node 1 --origins $A; sb attach latest --vm vm
grep -q 'stands on rc2' said && wrong "the tag was rolled back to rc1, and: $(cat said)"
right "the old tag is not given"
