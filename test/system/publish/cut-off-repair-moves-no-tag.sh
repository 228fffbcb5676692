#!/usr/bin/env bash
# N2142, promise 6: a tag leads only to an image whose pieces the origins have written or read. Every copy of rc1 is lost, and
# `publish --early --tag latest` is killed while it repairs that. The origin moves the tag from a sound image to rc1.
# CONTROL=1 lets the publisher live. It needs root.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc0 --tag latest; ls sA/packs >old; SIZE=32M pub rc1; stop A
find sA/packs -type f | grep -vFf old | xargs rm || broken "deleting the packs"
origin A
tc qdisc add dev lo root tbf rate 8mbit burst 128k latency 50ms || broken tc
"$SB" publish rc1.raw --format raw --name rc1 --early --tag latest >publish.log 2>&1 & PID[P]=$!
await 60 grep -q '^bootable' publish.log || broken "rc1 is not bootable"
[ "$CONTROL" = 1 ] || SIG=KILL stop P
tc qdisc del dev lo root
[ "$CONTROL" != 1 ] || wait "${PID[P]}" || broken "the repair"
# The origin looks for unfinished publishes every second.
await 5 sh -c '"$0" tags latest | grep -q rc1' "$SB" || right "the tag has stayed at rc0"
"$SB" export latest out.raw >said 2>&1 && cmp -s out.raw rc1.raw || wrong "latest has moved to rc1, which cannot be read: $(tail -n 1 said)"
right "latest leads to a whole image"
