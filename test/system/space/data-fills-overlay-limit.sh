#!/bin/bash
# N1611: W8: under --overlay-limit, data can fill 85% of the limit, or 75% if it is scattered.
# With no fault at all, a guest that overwrites at random within a third of its limit gets ENOSPC. From then on every write fails, and
# so does a trim of the whole disk, until the disk is reopened. With CONTROL=1 it uses 60% of the limit, and that works. Needs fio.
# Cause: overlay/compact.go, compactWhere, picks victims for all the room, which the guest takes too during a background pass. rewrite
# goes in the disk's order, so when appendUnchanged has used up the last reserve no victim is empty, and no later pass can move any.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --net --mount "$0" "$(realpath "$1")"
ip link set lo up || exit 2
export SB=$1
W=$(mktemp -d)
trap '{ "$SB" detach v --data n --force --discard; kill -9 $(jobs -pr); wait; cd /; rm -rf "$W"; } >/dev/null 2>&1' EXIT
cd "$W" || exit 2
echo 'origins = ["127.0.0.1:7000"]' >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/key SWARMBOOT_MONITOR=off TMPDIR=$W
await() { for _ in $(seq 400); do "$@" >/dev/null 2>&1 && return; sleep .05; done; echo "set-up failed: $*"; exit 2; }
"$SB" keygen --out key >/dev/null 2>&1 || exit 2
"$SB" origin --listen 127.0.0.1:7000 --store store 2>origin.log &
await "$SB" images
head -c 8M /dev/urandom >base.raw
"$SB" publish base.raw --format raw --name base >/dev/null 2>&1 || exit 2
"$SB" node --listen 127.0.0.1:7001 --data n --memory 256MiB 2>node.log &
await "$SB" status --data n

attach() { uri=$("$SB" attach base --vm v --data n --size 1GiB --overlay-limit 512MiB "$1") || exit 2; }
try() { qemu-io -f raw -d unmap -c "$1" "$uri" 2>&1 | head -1; }
sizes=$(yes 170M 175M | head -20)
[ "$CONTROL" != 1 ] || sizes=307M
for size in $sizes; do
	attach --fresh
	if ! fio --name=guest --ioengine=nbd --uri="$uri" --rw=randwrite --norandommap --bs=16k --iodepth=32 --size=$size --io_size=600M >fio.log 2>&1; then
		grep -q 'has reached its limit' node.log || { cat fio.log; exit 2; }
		sleep 5
		echo "WRONG: ENOSPC with at most $size of data under a limit of 512M; five seconds later, $(try 'write 0 512'); $(try 'discard 0 1G')"
		exit 1
	fi
	[ $SECONDS -lt 70 ] || break
done
echo "right: every write was taken"
