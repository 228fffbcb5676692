#!/bin/bash
# I11 (publishing.md: refused is a file that "changes while it is read"; a writer like dd is noticed "if it writes during the publish"): one large write,
# as of `dd bs=64M oflag=direct conv=notrunc`, is under way on a slow disk when `publish` starts. The name is bound to an image that is part new and part old.
# Cause: a write moves the file's times only as it begins. fsync does not wait for it, and a regular file is read only once, even if the lease shows a writer.
# CONTROL=1 waits for the write. HOW=device publishes a loop device instead. Needs root and the blkio controller of cgroup v1.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=29440
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/../farm.bash"
group=/sys/fs/cgroup/blkio/${W##*/}; trap '{ cleanup; losetup -d $loop; rmdir $group; } 2>/dev/null' EXIT
head -c 64M /dev/urandom >old.raw; head -c 64M /dev/urandom >new.raw; truncate -s 200M disk
loop=$(losetup -f --show disk) && mkdir "$group" || broken set-up; image=$loop
[ "${HOW:-}" = device ] || { mkdir fs; mkfs.ext4 -q "$loop" && mount "$loop" fs || broken mount; image=fs/image.raw; }
dd if=old.raw of="$image" bs=1M oflag=direct conv=fsync status=none
digest() { "$SB" publish "$1" --format raw --name "$2" --store store 2>>publish.log | tail -n 1; }
old=$(digest old.raw old) new=$(digest new.raw new)
echo "$(cat "/sys/block/${loop##*/}/dev") $((8 << 20))" >"$group/blkio.throttle.write_bps_device" || broken throttle
sh -c "echo \$\$ >$group/cgroup.procs; exec dd if=new.raw of=$image bs=64M oflag=direct conv=notrunc status=none" & PID[dd]=$!
sleep 2; [ "$CONTROL" = 1 ] && wait "${PID[dd]}"
got=$(digest "$image" rc1); wait "${PID[dd]}"
[ -n "$got" ] || right "refused: $(tail -n 1 publish.log)"
[ "$got" = "$old" ] || [ "$got" = "$new" ] && right "it is one version of the file"
wrong "rc1 is neither the old file nor the new: $(tail -n 1 publish.log)"
