#!/usr/bin/env bash
# X113, promise 6: a bootable image can be read while an origin is up. An --early publisher dies in mid-upload.
# A disk that was attached meanwhile fails its reads after --read-patience, here 5 s, and a rebuilt source cannot have the name.
# Cause: startEarly (internal/upload/early.go) binds the name for good when the origins have only the index.
# CONTROL=1 lets the publisher live.
# Stated limit.
# docs/promises.md states it under "An early image depends on its publisher".
. "${LIB:?}/preamble.bash"
farm $A; origin A; node 1 --read-patience 5s; head -c 32M /dev/urandom >rc1.raw
tc qdisc add dev lo root tbf rate 16mbit burst 128k latency 50ms || broken tc
"$SB" publish rc1.raw --force-raw --name rc1 --early >publish.log 2>&1 & PID[P]=$!
await 40 grep -q '^bootable' publish.log && uri=$("$SB" attach rc1 --vm vm 2>said) || broken "rc1 is not bootable"
[ "$CONTROL" = 1 ] || SIG=KILL stop P
tc qdisc del dev lo root; same "$uri" rc1.raw &>said && right "the disk is whole"
mv said answer; head -c 4M /dev/urandom >rc1.raw
sb publish rc1.raw --force-raw --name rc1 && right "reads fail, but the name is not spent"
wrong "a bootable image cannot be read ($(head -n 1 answer)), and its name is spent: $(tail -n 1 said)"
