#!/usr/bin/env bash
# N1611: W8: under --overlay-limit, data can fill 85% of the limit, or 75% if it is scattered.
# With no fault at all, a guest that overwrites at random within a third of its limit gets ENOSPC. From then on every write fails, and
# so does a trim of the whole disk, until the disk is reopened. With CONTROL=1 it uses 60% of the limit, and that works.
# Cause: overlay/compact.go, compactWhere, picks victims for all the room, which the guest takes too during a background pass. rewrite
# goes in the disk's order, so when appendUnchanged has used up the last reserve no victim is empty, and no later pass can move any.
. "${LIB:?}/preamble.bash"
name_origins $A; origin A; SIZE=8M pub base; MEMORY=256MiB node 1

attach() { uri=$("$SB" attach base --vm v --size 1GiB --overlay-limit 512MiB "$1") || exit 2; }
try() { qemu-io -f raw -d unmap -c "$1" "$uri" 2>&1 | head -1; }
sizes=$(yes 170M 175M | head -20)
[ "$CONTROL" != 1 ] || sizes=307M
for size in $sizes; do
	attach --fresh
	if ! fio --name=guest --ioengine=nbd --uri="$uri" --rw=randwrite --norandommap --bs=16k --iodepth=32 --size=$size --io_size=600M >fio.log 2>&1; then
		grep -q 'has reached its limit' n1.log || { cat fio.log; exit 2; }
		sleep 5
		wrong "ENOSPC with at most $size of data under a limit of 512M; five seconds later, $(try 'write 0 512'); $(try 'discard 0 1G')"
	fi
	[ $SECONDS -lt 70 ] || break
done
right "every write was taken"
