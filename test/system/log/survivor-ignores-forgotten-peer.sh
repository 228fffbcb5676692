#!/usr/bin/env bash
# X135, help forget: it tells the origins that a member "is gone for good". One of two origins dies, and is forgotten by force.
# The survivor works until it restarts. It then waits for the forgotten one, and gives no tags while that is in its peers.
# Cause: a lone log waits for every listed peer, forgotten or not, since it may be a backup (Member.awaits in internal/origin/raftlog/member/found.go).
# CONTROL=1 takes the address out of peers.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc1 --tag latest; SIG=KILL stop B; export SWARMBOOT_ORIGINS=$A
await 30 sb forget $B --force && await 20 gives latest rc1 || broken forget
stop A; [ "$CONTROL" = 1 ] && farm $A; origin A
await 25 gives latest rc1 || wrong "25 s after the restart: $(tail -n 1 said)"
right "the survivor gives tags"
