#!/usr/bin/env bash
# N2243: `revoke` listed a host as not confirmed although it had confirmed to the one origin that it calls. CONTROL=1 has it call both.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc1
if [ "$CONTROL" = 1 ]; then node 1; else node 1 --origins $B; fi
await 30 "$SB" attach rc1 --vm v --data n1 && await 30 "$SB" tag rc1 latest || broken attach # a change puts the host in the log
confirmed() { "$SB" revoke ci --force >said 2>&1 && grep -q '1 host refuse' said; }
await 30 confirmed || broken "$(cat said)"
grep -q "not confirmed.*:$((PORT + 5))" said && wrong "$(cat said)"
right "the host counts as confirmed"
