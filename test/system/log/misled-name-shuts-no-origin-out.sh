#!/usr/bin/env bash
# N1541: G4, G8, C7: a member that returns at its address catches up by itself, and changes work while a majority is up.
# While origin2 is down, its DNS name leads to origin1 for a few seconds (a failover record, or a reused container address). After the name is
# right again and origin2 is back, it never gets a seat, and every tag, rm, publish and gc exits 75 with all three members up, until origin1 restarts.
# Cause: Member.Serve and Member.Replied (raftlog/member/links.go) add any address at which a call arrived to m.addrs for the whole run, so
# origin1 never calls origin2 again, and Origin.report (origin/log.go) takes origin2 out of the catalogue. CONTROL=1 leaves the name alone.
. "${LIB:?}/preamble.bash"
A=127.0.0.1:7400 B=127.0.0.2:7400 V=127.0.0.3:7400 C=127.0.0.4:7400
SIZE=1M
names() { printf '127.0.0.1 localhost origin1\n%s origin2\n127.0.0.3 witness\n' "$1" >hosts; }
names 127.0.0.2; mount --bind hosts /etc/hosts || broken "mounting a hosts file"
export SWARMBOOT_ORIGINS=origin1:7400,origin2:7400; PEERS=$SWARMBOOT_ORIGINS,witness:7400
witness; origin A; origin B; pub rc1; pub rc2 --tag latest
stop B; [ "$CONTROL" = 1 ] || names 127.0.0.1; sleep 9; names 127.0.0.2; sleep 7; origin B # Go reads that file anew every 5 s
await 45 sb tag rc1 latest || wrong "all three members have been up at their own addresses for 45 s, and a rollback still fails: $(cat said)"
await 20 sb images --check || wrong "origin2 has not rejoined: $(tail -n 2 said)"
right "origin2 has rejoined"
