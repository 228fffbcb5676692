#!/usr/bin/env bash
# N2801: an origin of a pair is stopped, and a copy of its store starts on another machine at the same address. The farm then made no
# change until `swarmboot replace`. The old machine later starts again behind a cut, and must not give its old tag.
. "${LIB:?}/preamble.bash"
. "$LIB/far.bash"
A=10.0.0.2:$PORT B=10.0.0.1:$PORT; farm $A $B
sb keygen --from k --role publisher --label ci --out ci.key || broken keygen
old() { "${THERE[@]}" "$SB" origin --listen $A --store old 2>>old.log & PID[old]=$!; wait_for "${THERE[@]}" bash -c ": <>/dev/tcp/${A/://}"; }
old; origin B; pub good; pub bad --tag latest; wait_for "$SB" images --check
stop old; cp -a old sA; ip link set near down; ip addr add 10.0.0.2/32 dev lo; origin A
await 30 "$SB" tag good latest --key ci.key || wrong "the moved origin gets no vote: $(cat await.log)"
old; "${THERE[@]}" timeout 30 "$SB" export latest out.raw >said 2>&1 && wrong "the old machine gives the tag: $(head -n 1 said)"
wait_for "$SB" images --check --key ci.key; SIG=KILL stop B
await 30 gives latest good --key ci.key || wrong "the moved origin does not give the tag alone: $(cat said)"
right "the vote has moved"
