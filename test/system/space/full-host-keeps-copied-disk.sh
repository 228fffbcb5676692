#!/usr/bin/env bash
# N302: W7, a regression from N2's fix: a full host can still keep a disk. On XFS, `cp -a` of the data folder shares blocks with the copy.
# After such a backup, `detach --keep` of a job's disk fails on a full host, although all its data is on the device. 0.3.0 keeps it.
# The cause was that keeping wrote the whole log again, which needs as much new room as the log has shared.
# CONTROL=1 makes a copy that shares nothing.
. "${LIB:?}/preamble.bash"
DATA=fs/n MEMORY=''
name_origins $A; origin A; pub a
mkdir fs; truncate -s 700M device; mkfs.xfs -q device >/dev/null && mount -o loop device fs || exit 2
node 1
"$SB" run a --vm v --size 1G --data fs/n -- sh -c 'env >env.new; mv env.new env; exec sleep 50' >run.log 2>&1 &
wait_for test -e env
URI=$(grep -m1 -o 'nbd+unix:.*' env) || exit 2
qemu-io -f raw -c 'write -P 7 0 100M' "$URI" >/dev/null || exit 2
cp -a --reflink="$([ "$CONTROL" = 1 ] && echo never || echo always)" fs/n/vms fs/backup || exit 2
for _ in 1 2; do fill fs; sync -f fs; done
"$SB" detach v --keep --force --data fs/n && exit 0
wrong "a full host cannot keep the disk"
