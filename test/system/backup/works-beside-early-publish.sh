#!/usr/bin/env bash
# N1614: U1: `backup` works "at any time" on a live store.
# While a `publish --early` is uploading, a backup of a sound store exits 75, is named .incomplete, and tells the operator to run `verify`.
# If that publisher is killed, every later backup fails in the same way until somebody removes the name, though no origin has more.
# Cause: internal/origin/offline/backup.go, Folder.checkWhole needs every live image whole, also one that is only bootable (Name.Pending).
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=127.0.0.1:7400
"$SB" origin --store store --listen 127.0.0.1:7400 2>origin.log &
head -c 4M /dev/urandom >rc1.raw
head -c 96M /dev/urandom >rc2.raw
await 30 "$SB" publish rc1.raw --format raw --name rc1 --tag latest || broken "publish rc1"
ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 20ms || broken tc
"$SB" publish rc2.raw --format raw --name rc2 --early >/dev/null 2>publish.log & publisher=$! PID[publisher]=$!
await 30 grep -q '^bootable ' publish.log || broken "publish rc2: $(cat publish.log)"
if [ "$CONTROL" = 1 ]; then wait $publisher || broken "publish rc2"; fi
"$SB" backup --store store --out during; during=$?
SIG=KILL stop publisher
sleep 8
"$SB" backup --store store --out after; after=$?
if [ $after != 0 ]; then
	wrong "backup of a sound store exits $during during an early upload, and $after once its publisher has gone"
fi
right "the store is as it should be"
