#!/usr/bin/env bash
# N2200: a tag moves while one origin is off. The other two members are then lost, and `forget --force` has that origin go on alone.
# It confirmed the tag's earlier image. See journal/bugs/N2200-force-gives-up-missed-changes.md. CONTROL=1 lets it catch up first.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub good; pub bad --tag latest; await 30 "$SB" images --check || broken check
stop A; await 30 "$SB" tag good latest || broken "the rollback"
[ "$CONTROL" = 0 ] || { origin A; await 30 "$SB" images --check || broken "catching up"; stop A; }
stop B V; origin A
await 30 "$SB" forget --force $B || broken "going on alone"
gives() { "$SB" export latest out.raw >said 2>&1; }
answers() { gives || grep -q -- --lost-history said; }
await 30 answers || broken "the tag is neither given nor refused: $(cat said)"
[ ! -e out.raw ] || cmp -s good.raw out.raw || wrong "the rollback is undone"
witnessed $A $B; origin B; rm -f out.raw
[ "$CONTROL" = 0 ] || await 30 "$SB" forget --lost-history || broken "accepting the loss"
await 30 gives && cmp -s good.raw out.raw || wrong "the rollback has not returned with its members: $(cat said)"
right "the rollback stands"
