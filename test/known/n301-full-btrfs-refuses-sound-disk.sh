#!/bin/bash
# Shows only sometimes.
# W2, W7, L7: the node is killed while its btrfs is full, and a guest has written but not flushed. The restarted node refuses the sound disk
# until somebody else makes room: the guest cannot reconnect, and `detach --keep` fails. XFS does the same after a `cp -a` of the folder.
# Cause: settle (internal/disk/overlay/recover.go) calls resyncRecords, which writes all unflushed records again. With copy-on-write
# that needs new room, and its ENOSPC fails Open. 352526e does so too.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right. CONTROL=1 does not fill the file system. Needs qemu-io and btrfs.
PORT=28310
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
mkdir fs; truncate -s 700M device; mkfs.btrfs -q device >/dev/null && mount -o loop device fs || exit 2
node
URI=$("$SB" attach a --vm v --size 1G --data fs/n) || exit 2
stdbuf -oL qemu-io -t writeback -f raw -c 'write -P 7 0 150M' -c 'sleep 50000' "$URI" >guest.log & PIDS+=($!) # it lives on, and sends no flush
for _ in $(seq 100); do grep -q wrote guest.log && break; sleep .1; done; grep -q wrote guest.log || exit 2
sync -f fs
[ "${CONTROL:-}" = 1 ] || fill
kill -9 $NODE; wait $NODE 2>/dev/null; node; sleep 3
qemu-io -r -f raw -c 'read -P 7 0 150M' "$URI" && "$SB" detach v --keep --force --data fs/n && exit 0
"$SB" vms --data fs/n; echo "WRONG: a sound disk can be neither read nor kept"; exit 1
