#!/usr/bin/env bash
# N1788, promise 6: the farm is restored from a copy that `backup` made before its only host came, which is off. The host's image is
# published again and removed, and gc must not free it at once. The operator accepts the loss only if the farm asks for that.
# CONTROL=1 accepts it unasked.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; await 30 "$SB" backup --store sA --out backup || broken backup
node 1; pub rc2; await 20 "$SB" attach rc2 --vm v --data n1 || broken attach
stop 1 A; rm -r sA; mv backup sA; origin A
if [ "$CONTROL" = 1 ] || "$SB" gc 2>&1 | grep -q lost-history; then await 20 "$SB" forget --lost-history || broken forget; fi
pub rc2; pub rc3; await 20 "$SB" gc --keep-last 1 || broken gc
"$SB" gc >gc.log 2>&1 || broken gc
grep -q 'removed image rc2 stays' gc.log || wrong "gc has freed the image under the host's disk"
right "the image stays in the trash"
