#!/usr/bin/env bash
# N1544: C2, G8: a tag gives its latest move or fails, and a replacement at the same address catches up by itself.
# One of two origins is replaced by the runbook, whose steps never stop the old one: its DNS name moves to a new machine, which starts on an empty folder.
# The other origin keeps its connection to the old machine and commits with that. The new one never hears of a rollback, and confirms the old tag.
# Cause: a waking member takes its address's Raft ID (Member.wake, council/member/raft.go), and nothing fences a live earlier run, which just learns the
# new gate. knowsAlone then answers, although replies show it a later commit index (considerLogs). CONTROL=1 stops the old machine first.
. "${LIB:?}/preamble.bash"
A=127.0.0.1:7400 B=127.0.0.2:7400 V=127.0.0.3:7400 C=127.0.0.4:7400
SIZE=1M
names() { printf '127.0.0.1 localhost\n%s origin1\n127.0.0.2 origin2\n' "$1" >hosts; }
names 127.0.0.1; mount --bind hosts /etc/hosts || broken "mounting a hosts file"
export SWARMBOOT_ORIGINS=origin1:7400,origin2:7400; PEERS=$SWARMBOOT_ORIGINS
origin A; origin B; pub good; pub bad --tag latest; await 15 sb images --check || broken check
[ "$CONTROL" = 1 ] && stop A; names 127.0.0.4; try_origin C; sleep 6
await 20 sb tag good latest || right "the rollback is refused: $(cat said)"; sleep 3
"$SB" export latest out.raw >said 2>&1 && cmp -s bad.raw out.raw && wrong "3 s after the tag was rolled back to good, export says: $(head -n 1 said)"
right "the old tag is not given"
