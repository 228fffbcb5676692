#!/usr/bin/env bash
# N1788, promise 6: after a restore, a host loses a removed image only if it stays off for over 7 days. The farm is restored from a
# snapshot older than its only host, which is off. The host's image is published again and removed, and gc freed it at once.
# Cause: a restart before the binding counted only if a known host had missed it, or a loss had been accepted.
# CONTROL=1 runs `forget --lost-history` after the restore, as the manual says.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; stop A; snapshot sA backup; origin A
node 1; pub rc2; await 20 "$SB" attach rc2 --vm v --data n1 || broken attach
stop 1 A; rm -r sA; mv backup sA; origin A
[ "$CONTROL" = 0 ] || await 20 "$SB" forget --lost-history || broken forget
pub rc2; pub rc3; await 20 "$SB" gc --keep-last 1 || broken gc
"$SB" gc >gc.log 2>&1 || broken gc
grep -q 'removed image rc2 stays' gc.log || wrong "gc has freed the image under the host's disk"
right "the image stays in the trash"
