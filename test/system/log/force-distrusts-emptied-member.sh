#!/usr/bin/env bash
# N2571, promise 7: a tag moves while one origin is off. That origin returns with an emptied witness, and the other is forgotten by force.
# The two counted as a majority that has every change, and confirmed the tag's earlier image. CONTROL=1 keeps the witness's folder.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub good; pub bad --tag latest; await 30 "$SB" images --check || broken check
stop A; await 30 "$SB" tag good latest || broken "the rollback"
stop B V; [ "$CONTROL" = 1 ] || rm -r sV
witnessed $A $B; origin A; await 30 test -e sV/log.json || broken "taking the origin's log"
await 30 "$SB" forget --force $B || broken "going on without it"
gives() { "$SB" export latest out.raw >said 2>&1; }
answers() { gives || grep -q -- --lost-history said; }
await 30 answers || broken "the tag is neither given nor refused: $(cat said)"
[ ! -e out.raw ] || cmp -s good.raw out.raw || wrong "the rollback is undone"
origin B; rm -f out.raw
[ "$CONTROL" = 0 ] || await 30 "$SB" forget --lost-history || broken "accepting the loss"
await 30 gives && cmp -s good.raw out.raw || wrong "the rollback has not returned with its origin: $(cat said)"
right "the rollback stands"
