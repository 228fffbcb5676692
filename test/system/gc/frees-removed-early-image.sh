#!/usr/bin/env bash
# N1654: C11, T2: gc frees removed images, or says why each stays.
# An image is removed while `publish --early` uploads it. Once that command has ended, `gc --grace 0` frees none of its 96 MiB, and gives
# no reason. No host or disk exists. The space stays for a day.
# Cause: internal/origin/catalog/shelf.go, Catalog.Plan frees only names that have a record in the store. This one never got a record, so
# store.collection.mark does not retire its pieces, and collection.uploads takes them for an upload that may be repeated.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=127.0.0.1:7400
"$SB" origin --store store --listen 127.0.0.1:7400 2>origin.log &
head -c 4M /dev/urandom >rc1.raw
head -c 96M /dev/urandom >rc2.raw
await 30 "$SB" publish rc1.raw --format raw --name rc1 --tag latest || broken "publish rc1"
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 20ms || broken tc
"$SB" publish rc2.raw --format raw --name rc2 --early >/dev/null 2>publish.log & publisher=$!
await 30 grep -q '^bootable ' publish.log || broken "publish rc2: $(cat publish.log)"
if [ "$CONTROL" = 1 ]; then wait $publisher || broken "publish rc2"; fi
"$SB" rm rc2 || broken rm
wait $publisher
for _ in 1 2 3; do sleep 1; "$SB" gc --grace 0 || broken gc; done
kept=$(du -sm store/packs | cut -f1)
if [ "$kept" -gt 16 ]; then
	wrong "the only image has 4 MiB, and after rm and gc --grace 0 the packs still take $kept MiB"
fi
right "the store is as it should be"
