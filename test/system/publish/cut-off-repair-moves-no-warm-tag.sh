#!/usr/bin/env bash
# N2142, promise 6: a tag leads only to an image whose pieces the origins have written or read. The origin has lost rc1, and a host
# still has it. `publish --early --warm --tag latest` is killed while it repairs that. The host is warm, so the origin moved the tag.
# CONTROL=1 leaves the loss out. It needs root.
. "${LIB:?}/preamble.bash"
moved() { "$SB" tags latest | grep -q rc1; }
judged() { moved || grep -q 'wait until its image is repaired' A.log; }
farm $A; origin A; pub rc0 --tag latest; ls sA/packs >old; SIZE=32M pub rc1; node 1
await 60 "$SB" warm rc1 --farm --wait || broken "warming the host"
stop A
nft "table ip cut { chain out { type filter hook output priority 0; tcp dport $((PORT + 5)) reject with tcp reset; }; }" || broken nft # or the origin would mend rc1 from the host
[ "$CONTROL" = 1 ] || find sA/packs -type f | grep -vFf old | xargs rm || broken "deleting the packs"
origin A; await 60 "$SB" tags latest || broken "the origin does not answer"
tc qdisc add dev lo root tbf rate 8mbit burst 128k latency 50ms || broken tc
"$SB" publish rc1.raw --format raw --name rc1 --early --warm --tag latest >publish.log 2>&1 & PID[P]=$!
await 60 grep -q '^bootable' publish.log || broken "rc1 is not bootable"
SIG=KILL stop P; tc qdisc del dev lo root
await 120 judged || broken "the origin has not warmed the host"
if moved; then exits 0 export latest early.raw; fi
pub rc1
await 120 moved || wrong "the repair has not brought the promised move"
exits 0 export latest out.raw
cmp -s out.raw rc1.raw || wrong "latest has other bytes"
right "latest has waited for a whole image"
