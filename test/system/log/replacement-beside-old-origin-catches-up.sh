#!/usr/bin/env bash
# N1544: G8: a replacement at the same address catches up by itself. An origin is replaced by the runbook, whose steps never stop the old one: its DNS name moves
# to a new machine, which starts on an empty folder. A tag moves, and the old machine is switched off. Raft then panics in the new origin ("tocommit is out of
# range"), and that hangs for ever: it neither answers nor exits, so systemd does not restart it.
# Cause: both runs have one Raft ID (Member.wake, council/member/raft.go), so the leader credits the new one with what the old acknowledged. net/http swallows
# the panic, and Log.Serve (raftlog/raftlog.go) has not deferred its Unlock. CONTROL=1 stops the old machine first.
. "${LIB:?}/preamble.bash"
A=127.0.0.1:7400 B=127.0.0.2:7400 V=127.0.0.3:7400 C=127.0.0.4:7400
SIZE=1M
names() { printf '127.0.0.1 localhost\n%s origin1\n127.0.0.2 origin2\n127.0.0.3 witness\n' "$1" >hosts; }
names 127.0.0.1; mount --bind hosts /etc/hosts || broken "mounting a hosts file"
export SWARMBOOT_ORIGINS=origin1:7400,origin2:7400; PEERS=$SWARMBOOT_ORIGINS,witness:7400
origin A; origin B; witness; pub rc1; pub rc2 --tag latest
stop A; sleep 2.5; origin A; await 15 sb images --check || broken check # so that another member leads
[ "$CONTROL" = 1 ] && stop A; names 127.0.0.4; try_origin C; sleep 4
await 20 sb tag rc1 latest; sleep 1; [ "$CONTROL" = 1 ] || stop A; sleep 5; kill -0 "${PID[C]}" 2>/dev/null || origin C
await 30 sb images --check || wrong "the replacement does not answer ($(tail -n 1 said)), after: $(grep -ho -m1 'panic[^?]*' ./*.log | head -n 1)"
grep -q panic ./*.log && wrong "$(grep -ho -m1 'panic[^?]*' ./*.log | head -n 1)"
right "the replacement has caught up"
