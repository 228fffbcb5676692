#!/usr/bin/env bash
# X62, promise 7: an origin returns on a copy that `backup` made when it was alone, with the settings of that time, while its peer is
# down. It must not give its old tag, and must catch up by itself when the peer returns. CONTROL=1 gives it today's peers.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; pub rc2 --tag latest; await 30 "$SB" backup --store sA --out backup || broken backup; stop A
farm $A $B; origin A; origin B; await 30 "$SB" tag rc1 latest || broken tag; stop A B; rm -r sA; mv backup sA
if [ "$CONTROL" = 1 ]; then origin A; else origin A --peers none; fi
node 1 --origins $A; "$SB" attach latest --data n1 --vm vm >said 2>&1
grep -q 'stands on rc2' said && wrong "the tag was rolled back to rc1, and: $(cat said)"
origin B
await 30 "$SB" export latest out.raw --origins $A && cmp -s rc1.raw out.raw || wrong "it has not caught up from its peer"
right "the old tag is not given"
