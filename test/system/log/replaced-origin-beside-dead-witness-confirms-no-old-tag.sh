#!/usr/bin/env bash
# N2606, promise 7: N1544 in a farm of three, whose witness has been off for so long that the two origins count as a pair.
# It returns beside the replacement.
# CONTROL=1 keeps the witness up, and the tag must then move with no command.
. "${LIB:?}/preamble.bash"
. "$LIB/far.bash"
A=10.0.0.2:$PORT B=10.0.0.1:$PORT V=10.0.0.1:7401; farm_with_witness $A $B
"${THERE[@]}" "$SB" origin --listen $A --store old 2>>old.log & PID[old]=$!
witness; origin B; pub good; pub bad --tag latest; await 30 "$SB" images --check || broken check
lost_vote() { grep 'members have changed' "$1" | tail -n 1 | grep -qv "$V"; }
[ "$CONTROL" = 1 ] || { stop V; wait_for lost_vote old.log; wait_for lost_vote B.log; }
ip link set near down; ip addr add 10.0.0.2/32 dev lo; origin A; [ "$CONTROL" = 1 ] || witness
moved_or_asks() { sb tag good latest && moved=1 || grep -q "swarmboot replace $A" said; }
moved=0; await 60 moved_or_asks || wrong "the farm neither moves the tag nor names the command: $(cat said)"
[ $moved = 1 ] || ! await 12 "$SB" tag good latest || moved=1 # It must not move later either, as when a silent member loses its vote.
if [ $moved = 1 ] && "${THERE[@]}" timeout 30 "$SB" export latest out.raw >said 2>&1 && cmp -s bad.raw out.raw; then
  wrong "after the rollback, export says: $(head -n 1 said)"
fi
[ "$CONTROL" = 0 ] || { await 60 "$SB" tag good latest || wrong "three members need the operator: $(cat await.log)"; right "the tag has moved"; }
stop old; await 60 "$SB" replace $A && await 60 "$SB" tag good latest || wrong "the replacement gets no vote: $(cat await.log)"
wait_for "$SB" images --check; stop B; await 30 gives latest good || wrong "the replacement does not give the tag without the other origin: $(cat said)"
right "the old tag is not given"
