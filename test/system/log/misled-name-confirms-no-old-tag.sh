#!/usr/bin/env bash
# N1541: C2, G1: a tag gives the latest move or fails, also when one member returns on an old disk while the other is dead.
# Origin2 is down, and its DNS name has been pointed at origin1. Origin1 starts on a backup, with both in its peers. It takes both seats for
# its own, waits for nobody, and gives a job the release that was rolled back, as confirmed.
# Cause: Member.silentVoters and Member.ownSeat (raftlog/member/wake.go) skip every seat whose address has led to this process, so one
# member can stand for two voters, and knowsAlone then confirms. CONTROL=1 leaves the name alone.
. "${LIB:?}/preamble.bash"
A=127.0.0.1:7400 B=127.0.0.2:7400 V=127.0.0.3:7400 C=127.0.0.4:7400
SIZE=1M PROBE=vms
names() { printf '127.0.0.1 localhost origin1\n%s origin2\n' "$1" >hosts; }
names 127.0.0.2; mount --bind hosts /etc/hosts || broken "mounting a hosts file"
export SWARMBOOT_ORIGINS=origin1:7400,origin2:7400; PEERS=$SWARMBOOT_ORIGINS
origin A; origin B; pub good; pub bad --tag latest; sleep 1
stop A; snapshot sA backup; origin A # a copy by `backup` would give the restore away
await 10 sb tag good latest || broken tag
stop A B; rm -r sA; cp -a backup sA; [ "$CONTROL" = 1 ] || names 127.0.0.1; try_origin A; node 1
"$SB" attach latest --confirmed --data n1 --vm job >said 2>&1
grep -q 'stands on bad' said && wrong "the tag was rolled back to good, and attach --confirmed says: $(grep 'stands on' said)"
right "the old tag is not given"
