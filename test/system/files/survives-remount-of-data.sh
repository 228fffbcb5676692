#!/usr/bin/env bash
# N1721: H2, H10, L7: a guest on a `--file` waits ten minutes for a restarting node, and the file goes only when its disk is deleted or kept.
# The node is stopped cleanly, the volume above its data folder is unmounted for a moment (as for fsck or a resize), and the node starts again.
# The disk is sound and served, but the file has gone, and the running guest gets ENOTCONN for ever. A guest on the socket goes on.
# Cause: serveFilesCommand.Run (cli/disk_paths.go) takes one look at a missing data folder for the disk's deletion.
# With CONTROL=1 the guest uses the socket, under the same steps.
. "${LIB:?}/preamble.bash"
DATA=$W/fs/n SWARMBOOT_DATA=$W/fs/n MEMORY=256MiB
name_origins $A; origin A; SIZE=8M pub base
{ mkdir fs && truncate -s 512M device && mkfs.ext4 -q device && mount -o loop device fs; } || exit 2
node 1
if [ "$CONTROL" = 1 ]; then disk=json:$("$SB" attach base --vm v --format blockdev) || exit 2
else disk='json:{"driver":"file","filename":"disk.raw"}'; "$SB" attach base --vm v --file disk.raw >/dev/null || exit 2; fi
mkfifo orders
stdbuf -oL qemu-io "$disk" <orders >guest.log 2>&1 &
exec 8>orders
echo 'write -P 7 0 4096' >&8; wait_for grep -q wrote guest.log
stop 1
{ wait_for umount fs && sleep 2 && mount -o loop device fs; } || exit 2
node 1
! "$SB" vms | grep refused || exit 2
echo 'write -P 8 4096 4096' >&8; wait_for grep -qE 'offset 4096|failed' guest.log
if grep -q failed guest.log; then wrong "$(grep -o 'write failed.*' guest.log); $(ls disk.raw 2>&1)"; fi
right "the guest went on"
