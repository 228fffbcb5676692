#!/usr/bin/env bash
# N2271: `force` is set in the environment or at the top of the config file, for `detach`. A plain `forget` then gave up the changes
# of the members that were off, with no word of that. CONTROL=1 sets neither.
. "${LIB:?}/preamble.bash"
waits() { "$SB" export latest out.raw 2>&1 | grep "forget --force" >advice; }
refused() { exits 75 forget $B; grep -q "gives up any change" said || wrong "forget does not tell of the loss: $(cat said)"; }
witnessed $A $B; origin A; origin B; pub good; pub bad --tag latest; await 30 "$SB" images --check || broken check
stop A; await 30 "$SB" tag good latest || broken "the rollback"
stop B V; origin A; await 30 waits || broken "it does not wait"
[ "$CONTROL" = 1 ] || { sed -i '1i force = true' sb.toml; export SWARMBOOT_FORCE=1; }
refused
[ "$CONTROL" = 1 ] || grep -q "gives up any change" advice || wrong "the advice does not tell of the loss: $(cat advice)"
right "forget is forced only when it is told so, and each advice to force it tells of the loss"
