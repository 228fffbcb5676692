#!/usr/bin/env bash
# N1541: I1, C7, G9: without --min-origins, a publish that exits 0 is on every origin, and only `forget` retires a member.
# While origin2 is down, its DNS name leads to origin1. Origin1 then removes origin2 from the farm with no command and no log line, and a plain
# publish exits 0 with a single copy. Origin1's disk is then lost, which one origin's disk may be, and the confirmed image is gone.
# Cause: Member.Serve (raftlog/member/links.go) takes the name for its own, and Origin.report (origin/log.go) proposes ForgetMember for it, although
# another process holds that seat. CONTROL=1 leaves the name alone, and the publish is refused.
. "${LIB:?}/preamble.bash"
A=127.0.0.1:7400 B=127.0.0.2:7400 V=127.0.0.3:7400 C=127.0.0.4:7400
SIZE=1M
names() { printf '127.0.0.1 localhost origin1\n%s origin2\n127.0.0.3 witness\n' "$1" >hosts; }
names 127.0.0.2; mount --bind hosts /etc/hosts || broken "mounting a hosts file"
export SWARMBOOT_ORIGINS=origin1:7400,origin2:7400; PEERS=$SWARMBOOT_ORIGINS,witness:7400
witness; origin A; origin B; pub rc1
stop B; [ "$CONTROL" = 1 ] || names 127.0.0.1; sleep 9 # Go reads that file anew every 5 s
head -c 1M /dev/urandom >rc2.raw; "$SB" publish rc2.raw --format raw --name rc2 >published 2>&1 || right "the publish is refused: $(tail -n 1 published)"
stop A; rm -r sA; names 127.0.0.2; origin B; origin A
await 25 sb export rc2 out.raw && cmp -s rc2.raw out.raw && right "the image has survived"
wrong "a publish with no --min-origins exited 0 while origin2 was down ($(grep -o 'on [0-9]* of [0-9]* origins' published)), and the image is lost: $(cat said)"
