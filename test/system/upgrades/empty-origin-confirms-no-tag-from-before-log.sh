#!/usr/bin/env bash
# N2273: after the upgrade from 0.4.0, one origin goes back to a snapshot of its machine from before it, and the other is emptied.
# The empty one confirmed the old tag to a host that had the receipt of its move. CONTROL=1 leaves the second its disk.
. "${LIB:?}/preamble.bash"
release bd3661c; farm $A $B; BIN=$OLD; origin A; origin B; pub good; pub bad --tag latest; await 30 "$OLD" images --check || broken check
stop A B; snapshot sB snapshot; unset BIN; origin A; origin B
await 30 "$SB" tag good latest || broken "the rollback"
node 1; await 30 grep -q signature n1/host.json || broken "the host has no receipt"
stop A B; rm -r sB; mv snapshot sB; [ "$CONTROL" = 1 ] || rm -r sA
BIN=$OLD origin B; origin A
"$SB" attach latest --confirmed --vm vm --data n1 >said 2>&1; code=$?
[ $code = 75 ] || wrong "attach exits $code: $(head -n 1 said)"
right "the old tag is not confirmed"
