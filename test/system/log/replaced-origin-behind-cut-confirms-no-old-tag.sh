#!/usr/bin/env bash
# N1544: an origin of a pair is cut off from the other, together with a client, and is replaced while it still runs.
# The tag then moves, and the old origin confirms its last image to that client.
# See journal/bugs/N1544-two-processes-in-one-seat.md. CONTROL=1 stops the old origin first, as the runbook says.
# Open bug.
. "${LIB:?}/preamble.bash"
. "$LIB/far.bash"
A=10.0.0.2:$PORT B=10.0.0.1:$PORT; farm $A $B
"${THERE[@]}" "$SB" origin --listen $A --store old 2>>old.log & PID[old]=$!
origin B; pub good; pub bad --tag latest; await 30 "$SB" images --check || broken check
ip link set near down; [ "$CONTROL" = 0 ] || stop old
ip addr add 10.0.0.2/32 dev lo; origin A
await 60 "$SB" tag good latest || broken "the rollback"
"${THERE[@]}" "$SB" export latest out.raw >said 2>&1 && cmp -s bad.raw out.raw && wrong "after the rollback, export says: $(head -n 1 said)"
right "the old tag is not given"
