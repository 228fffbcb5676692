#!/usr/bin/env bash
# N2144, docs/publishing.md: the same command finishes an --early publish that was cut off. Meanwhile another publish takes the
# word of its new tag as a name. The repeat then exits 1 for ever, and the guests' reads fail.
# CONTROL=1 leaves the other publish out. It needs root.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc0; head -c 32M /dev/urandom >rc1.raw
release=(publish rc1.raw --format raw --name rc1 --early --tag nightly)
tc qdisc add dev lo root tbf rate 8mbit burst 128k latency 50ms || broken tc
"$SB" "${release[@]}" >publish.log 2>&1 & PID[P]=$!
await 60 grep -q '^bootable' publish.log || broken "rc1 is not bootable"
SIG=KILL stop P; tc qdisc del dev lo root
[ "$CONTROL" = 1 ] || "$SB" publish rc0.raw --format raw --name nightly >other.log 2>&1
exits 0 "${release[@]}"
right "the repeat has finished rc1"
