#!/bin/bash
# N1544: G8: a replacement at the same address catches up by itself. An origin is replaced by the runbook, whose steps never stop the old one: its DNS name moves
# to a new machine, which starts on an empty folder. A tag moves, and the old machine is switched off. Raft then panics in the new origin ("tocommit is out of
# range"), and that hangs for ever: it neither answers nor exits, so systemd does not restart it.
# Cause: both runs have one Raft ID (Member.wake, council/member/raft.go), so the leader credits the new one with what the old acknowledged. net/http swallows
# the panic, and Log.Serve (raftlog/raftlog.go) has not deferred its Unlock. CONTROL=1 stops the old machine first.
. "$(dirname "$0")/../lib/start-members.bash"
names() { printf '127.0.0.1 localhost\n%s origin1\n127.0.0.2 origin2\n127.0.0.3 witness\n' "$1" >hosts; }
names 127.0.0.1; mount --bind hosts /etc/hosts || broken "mounting a hosts file"
export SWARMBOOT_ORIGINS=origin1:7400,origin2:7400; PEERS=$SWARMBOOT_ORIGINS,witness:7400
member origin A; member origin B; member witness V; pub rc1; pub rc2 --tag latest
stop A; sleep 2.5; member origin A; await 15 "$SB" images --check || broken check # so that another member leads
[ "$CONTROL" = 1 ] && stop A; names 127.0.0.4; MAY_REFUSE=1 member origin C; sleep 4
await 20 "$SB" tag rc1 latest; sleep 1; [ "$CONTROL" = 1 ] || stop A; sleep 5; kill -0 "${PID[C]}" 2>/dev/null || member origin C
await 30 "$SB" images --check || wrong "the replacement does not answer ($(tail -n 1 said)), after: $(grep -ho -m1 'panic[^?]*' ./*.log | head -n 1)"
grep -q panic ./*.log && wrong "$(grep -ho -m1 'panic[^?]*' ./*.log | head -n 1)"
right "the replacement has caught up"
