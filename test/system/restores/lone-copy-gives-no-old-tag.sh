#!/usr/bin/env bash
# X62, promise 7: an origin returns on a copy from when it was alone, with the settings of that time, while its peer is down.
# It gave an old tag to a host that has no receipt, and names no other origin. See journal/copied-logs.md.
# CONTROL=1 gives it today's peers.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; pub rc2 --tag latest; stop A; cp -a sA backup
farm $A $B; origin A; origin B; await 30 "$SB" tag rc1 latest || broken tag; stop A B; rm -r sA; mv backup sA
[ "$CONTROL" = 1 ] && origin A || origin A --peers none
node 1 --origins $A; "$SB" attach latest --data n1 --vm vm >said 2>&1
grep -q 'stands on rc2' said && wrong "the tag was rolled back to rc1, and: $(cat said)"
right "the old tag is not given"
