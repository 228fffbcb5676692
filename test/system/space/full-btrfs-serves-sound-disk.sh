#!/bin/bash
# N301: W2, W7, L7: the node is killed while its btrfs is full, and a guest has written but not flushed. The restarted node refuses the sound disk
# until somebody else makes room: the guest cannot reconnect, and `detach --keep` fails.
# The cause was that opening wrote all unflushed records again, which with copy-on-write needs new room.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right. CONTROL=1 does not fill the file system. Needs qemu-io and btrfs.
# Runs alone.
PORT=28310
# shellcheck source=test/system/lib/fullhost.bash
. "$(dirname "$0")/../lib/fullhost.bash"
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
