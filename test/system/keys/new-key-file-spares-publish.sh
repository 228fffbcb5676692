#!/usr/bin/env bash
# N1765, K5: a key file can be replaced under a running daemon. One with a new label ended every publish and commit under way.
# Cause: closeUntrusted (internal/platform/keys/watch.go) closed the publishers' connections too. CONTROL=1 keeps the label.
. "${LIB:?}/preamble.bash"
issue() { "$SB" keygen --from k --role origin --label "$1" --out new.key >/dev/null && mv new.key o.key || broken keygen; }
issue first; farm $A; origin A --key o.key; pub small; head -c 32M /dev/urandom >big.raw
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 16mbit burst 64k latency 50ms || broken tc
"$SB" publish big.raw --format raw --name big --early >publish.log 2>&1 & publisher=$!
await 20 grep -q bootable publish.log || broken publish
if [ "$CONTROL" = 1 ]; then issue first; else issue second; fi
sleep 3; tc qdisc del dev lo root # a daemon notices within a second
wait $publisher || wrong "$(tail -n 1 publish.log)"
right "the publish went on"
