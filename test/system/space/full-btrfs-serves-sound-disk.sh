#!/usr/bin/env bash
# N301: W2, W7, L7: the node is killed while its btrfs is full, and a guest has written but not flushed. The restarted node refuses the sound disk
# until somebody else makes room: the guest cannot reconnect, and `detach --keep` fails.
# The cause was that opening wrote all unflushed records again, which with copy-on-write needs new room.
# CONTROL=1 does not fill the file system.
# Runs alone.
. "${LIB:?}/preamble.bash"
DATA=fs/n MEMORY=''
name_origins $A; origin A; pub a
mkdir fs; truncate -s 700M device; mkfs.btrfs -q device >/dev/null && mount -o loop device fs || exit 2
node 1
URI=$("$SB" attach a --vm v --size 1G --data fs/n) || exit 2
stdbuf -oL qemu-io -t writeback -f raw -c 'write -P 7 0 150M' -c 'sleep 50000' "$URI" >guest.log & # it lives on, and sends no flush
wait_for grep -q wrote guest.log
sync -f fs
[ "$CONTROL" = 1 ] || for _ in 1 2; do fill fs; sync -f fs; done
SIG=KILL stop 1; node 1; sleep 3 # for a late refusal
qemu-io -r -f raw -c 'read -P 7 0 150M' "$URI" && "$SB" detach v --keep --force --data fs/n && exit 0
"$SB" vms --data fs/n; wrong "a sound disk can be neither read nor kept"
