#!/bin/bash
# Shows only sometimes.
# W7, a regression from N2's fix: a full host can still keep a disk. On XFS, `cp -a` of the data folder shares blocks with the copy.
# After such a backup, `detach --keep` of a job's disk fails on a full host, although all its data is on the device. 352526e keeps it.
# Cause: resyncFiles (internal/disk/overlay/unsynced.go) writes the whole log again, which needs as much new room as the log has shared.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right. CONTROL=1 makes a copy that shares nothing. Needs qemu-io and XFS.
PORT=28320
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d "${TMPDIR:-/var/tmp}/sbr.XXXXXX"); cd "$W" || exit 2; PIDS=()
cleanup() { kill -9 "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; umount "$W/fs" 2>/dev/null || umount -l "$W/fs" 2>/dev/null; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
for _ in $(seq 50); do "$SB" images >/dev/null 2>&1 && break; sleep .1; done
head -c 4M /dev/urandom >a.raw; "$SB" publish a.raw --format raw --name a --to $O >/dev/null 2>&1 || exit 2
node() { "$SB" node --listen 127.0.0.1:$((PORT + 1)) --data fs/n --no-keep-awake 2>>node.log & NODE=$!; PIDS+=($NODE)
  for _ in $(seq 100); do "$SB" status --data fs/n >/dev/null 2>&1 && return; sleep .1; done; exit 2; }
fill() { for _ in 1 2; do cat /dev/zero >>fs/filler 2>/dev/null; sync -f fs; done; }
mkdir fs; truncate -s 700M device; mkfs.xfs -q device >/dev/null && mount -o loop device fs || exit 2
node
"$SB" run a --vm v --size 1G --data fs/n -- sh -c 'env >env.new; mv env.new env; exec sleep 50' >run.log 2>&1 & PIDS+=($!)
for _ in $(seq 100); do [ -e env ] && break; sleep .1; done
URI=$(grep -m1 -o 'nbd+unix:.*' env) || exit 2
qemu-io -f raw -c 'write -P 7 0 100M' "$URI" >/dev/null || exit 2
cp -a --reflink="$([ "${CONTROL:-}" = 1 ] && echo never || echo always)" fs/n/vms fs/backup || exit 2
fill
"$SB" detach v --keep --force --data fs/n && exit 0
echo "WRONG: a full host cannot keep the disk"; exit 1
