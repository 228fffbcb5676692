#!/usr/bin/env bash
# N804: publishing.md (it refuses "a mounted device", and "All of this also holds for the file behind a loop device"): a device is published while a file system on it
# is mounted through a loop device. That exits 0, and the name stands for good for a file system that lacks its newest file. 0.3.0 has it too.
# HOW=offset (default): `mount -o loop,offset=` of the whole disk, and its partition is published. HOW=part: `mount -o loop` of the partition, and the disk is published.
# HOW=link: what is left of N702: a read-only loop device is published, whose file is mounted, and has been linked to another name and deleted.
# Cause: refuseLoopWriters compares a loop device's file only with the one node that is published, and guardLoopBacking passes over a deleted path.
# CONTROL=1 unmounts first.
. "${LIB:?}/preamble.bash"
farm $A; origin A; node 1; truncate -s 33M d.img; mkdir fs; mkfs.ext4 -q -E offset=1048576,lazy_itable_init=0,lazy_journal_init=0 d.img 32M || broken mkfs
flags=-P; [ "${HOW:-}" != link ] || flags=-Pr
disk=$(loop_device $flags d.img) || broken losetup
addpart $disk 1 2048 $((32 * 2048)); part=${disk}p1; await 5 test -b $part || broken partition; source=$disk at=1048576
case ${HOW:-offset} in
offset) mount "$(loop_device -o 1048576 $disk)" fs; source=$part at=0 ;;
part) mount "$(loop_device $part)" fs ;;
link) ln d.img final.img; mount "$(loop_device -o 1048576 d.img)" fs; rm d.img ;;
esac; mountpoint -q fs || broken mount
sync -f fs; echo newest >fs/file; [ $CONTROL = 1 ] && { top=$(findmnt -no SOURCE fs); umount fs; rm "/sys/block/${top#/dev/}"; losetup -d "$top"; }
"$SB" publish $source --format raw --name rc1 || { [ $CONTROL = 1 ] && broken publish; right "it is refused"; }
qemu-img convert -f raw -O raw "$("$SB" attach rc1 --vm v --data n1)" got.img || broken read
debugfs -R 'cat /file' "got.img?offset=$at" 2>/dev/null | grep -q newest && right "the image has the file"
wrong "a mounted file system was published, without its newest file"
