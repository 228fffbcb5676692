#!/usr/bin/env bash
# N1720: W12: after a remount, an unclosed disk is refused while its guest lives, and resumes once that has stopped.
# With `--file`, the manual's and the message's steps (stop the guest, `attach --resume`) exit 1 for ever, and so does `detach --keep`.
# The only way on that the messages name is `detach --discard`, which deletes the flushed writes. Unmounting the file by hand mends it.
# Cause: the node's client is `serve-files`, which outlives the guest. It can sign off only by dialling and hanging up
# (connection.maintain in internal/diskfile), and a refused disk has no socket. With CONTROL=1 the guest uses the socket.
. "${LIB:?}/preamble.bash"
DATA=$W/fs/n SWARMBOOT_DATA=$W/fs/n MEMORY=256MiB
name_origins $A; origin A; SIZE=8M pub base
{ mkdir fs && truncate -s 512M device && mkfs.ext4 -q device && mount -o loop device fs; } || exit 2
node 1
flags=(--file disk.raw); [ "$CONTROL" != 1 ] || flags=()
disk=$("$SB" attach base --vm v "${flags[@]}") || exit 2
stdbuf -oL qemu-io -f raw -t writeback "$disk" -c 'write -P 7 0 4096' -c flush -c 'write 1M 1M' -c 'read 0 512' -c 'sleep 600000' >guest.log & guest=$!
wait_for grep -q ^read guest.log
crash fs
SIG=KILL stop 1
# The file's server is paused over the remount, only to keep N1721 out of this.
server=$(pgrep -f "serve-files.*--data=$W/")
[ -z "$server" ] || kill -STOP $server
wait_for umount fs && mount -o loop device fs; mounted=$?
[ -z "$server" ] || kill -CONT $server
[ $mounted = 0 ] || exit 2
node 1
"$SB" vms | grep -q 'Stop the guest' || exit 2
{ kill -9 $guest; wait $guest; } 2>/dev/null
for _ in 1 2 3 4 5 6; do
	sleep 1
	disk=$("$SB" attach base --vm v "${flags[@]}" --resume 2>said) || continue
	qemu-io -f raw "$disk" -c 'read -P 7 0 4096' >/dev/null || wrong "the flushed write is gone"
	right "the disk resumed once its guest had stopped"
done
wrong "6 s after the guest has ended: $(cat said)"
