#!/bin/bash
# C2 (known bug X10): a tag is moved with --min-origins 1 while origin B is paused. Then A dies and B goes on, and `attach` gives the
# tag's old image, with a warning. Cause: B cannot tell this from A having died with no change (journal/bugs/X10-silent-origin.md).
# CONTROL=1 lets B hear of the move first. Needs jq.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26500
. "$(dirname "$0")/farm.bash"
farm $A $B; origin A; origin B; pub rc1 --tag latest; pub rc2; node 1; export SWARMBOOT_DATA=$W/n1
kill -STOP "${PID[B]}"; sleep 9 # A has given up its connection, so that nothing waits in B's buffers
"$SB" tag rc2 latest --min-origins 1 >tag.log 2>&1 || broken tag
[ $CONTROL = 1 ] && { kill -CONT "${PID[B]}"; await 30 "$SB" images --check || broken check; }
SIG=KILL stop A; kill -CONT "${PID[B]}"
"$SB" attach latest --vm v --json >out 2>attach.log || right "attach is refused"
[ "$(jq -r .image out)" = rc2 ] && right "the tag is fresh"
wrong "latest was moved to rc2, and attach gives $(jq -r .image out): $(cat attach.log)"
