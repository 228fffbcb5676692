#!/usr/bin/env bash
# N2590, promise 7: one of a pair returns on a snapshot from when it was alone, with its peer listed, and that peer is forgotten by force.
# It confirms the tag from before a rollback, and asks for no --lost-history. CONTROL=1 takes the snapshot after the pair has formed.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub good; pub bad --tag latest; stop A; snapshot sA snapshot
farm $A $B; origin A; origin B; await 30 "$SB" images --check || broken growing
[ "$CONTROL" = 0 ] || { stop A; rm -r snapshot; snapshot sA snapshot; origin A; }
await 30 "$SB" tag good latest || broken "the rollback"
stop A B; rm -r sA; cp -a snapshot sA; origin A
export SWARMBOOT_ORIGINS=$A
forced() { "$SB" forget --force $B | grep ^forgot; }
await 30 forced || broken "going on without it"
answers() { "$SB" export latest out.raw >said 2>&1 || grep -q -- --lost-history said; }
await 30 answers || broken "the tag is neither given nor refused: $(cat said)"
[ ! -e out.raw ] || cmp -s good.raw out.raw || wrong "the rollback is undone: $(cat said)"
right "the farm does not give the old tag"
