#!/usr/bin/env bash
# The limit of promise 7: an origin of a pair is cut off with a client, and a snapshot of its disk starts at its address. The snapshot has
# all that shows who holds the vote, so the tag moves, and the original confirms the old one. CONTROL=1 starts a `cp` instead.
# Stated limit.
# docs/promises.md states it under "A storage snapshot cannot be told from the original".
. "${LIB:?}/preamble.bash"
. "$LIB/far.bash"
A=10.0.0.2:$PORT B=10.0.0.1:$PORT; farm $A $B
"${THERE[@]}" "$SB" origin --listen $A --store old 2>>old.log & PID[old]=$!
origin B; pub good; pub bad --tag latest; wait_for "$SB" images --check
ip link set near down; ip addr add 10.0.0.2/32 dev lo
take() { rm -rf sA; if [ "$CONTROL" = 1 ]; then cp -a old sA; else snapshot old sA; fi; }
wait_for take; origin A
await 30 "$SB" tag good latest || right "the tag does not move: $(cat await.log)"
"${THERE[@]}" timeout 30 "$SB" export latest out.raw >said 2>&1 && cmp -s bad.raw out.raw && wrong "after the rollback, export says: $(head -n 1 said)"
right "the old tag is not given"
