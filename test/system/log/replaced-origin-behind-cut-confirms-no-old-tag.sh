#!/usr/bin/env bash
# N1544, promise 7: an origin of a pair is cut off from the other, together with a client, and is replaced while it still runs.
# The tag then moved, and the old origin confirmed its last image to that client. See journal/seats-have-holders.md.
. "${LIB:?}/preamble.bash"
. "$LIB/far.bash"
A=10.0.0.2:$PORT B=10.0.0.1:$PORT; farm $A $B
"${THERE[@]}" "$SB" origin --listen $A --store old 2>>old.log & PID[old]=$!
origin B; pub good; pub bad --tag latest; await 30 "$SB" images --check || broken check
ip link set near down; ip addr add 10.0.0.2/32 dev lo; origin A
moved_or_asks() { sb tag good latest && moved=1 || grep -q "swarmboot replace $A" said; }
moved=0; await 60 moved_or_asks || wrong "the farm neither moves the tag nor names the command: $(cat said)"
[ $moved = 1 ] || ! await 12 "$SB" tag good latest || moved=1 # It must not move later either, as when a silent member loses its vote.
if [ $moved = 1 ] && "${THERE[@]}" timeout 30 "$SB" export latest out.raw >said 2>&1 && cmp -s bad.raw out.raw; then
  wrong "after the rollback, export says: $(head -n 1 said)"
fi
names_command() { "$SB" farm 2>&1 | grep -q "swarmboot replace $A"; }
await 30 names_command || wrong "farm does not name the command: $("$SB" farm 2>&1)"
stop old; await 60 "$SB" replace $A && await 60 "$SB" tag good latest || wrong "the replacement gets no vote: $(cat await.log)"
stop B; await 30 gives latest good || wrong "the replacement does not give the tag alone: $(cat said)"
right "the old tag is not given"
