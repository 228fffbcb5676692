#!/usr/bin/env bash
# N1618: C16: a member with a damaged log.json or state.json recovers from the others when it starts.
# One byte of log.json rots on Btrfs, which reports that as EIO, as any disk does for a bad sector. The origin then exits at every start,
# although the other origin and the witness have the log and its images are sound.
# Cause: files.read (origin/raftlog/files.go) counts only a missing file or a wrong checksum as damage, and raftlog.Open fails on any other error.
# CONTROL=1 changes the same byte through the file system.
. "${LIB:?}/preamble.bash"
SIZE=1M
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B,$V
truncate -s 600M disk; mkdir fsB; mkfs.btrfs -q disk >said 2>&1 && mount -o loop,max_inline=0 disk fsB || broken btrfs; mkdir fsB/s; ln -s fsB/s sB
origin A; origin B; witness; pub rc1 --tag latest; stop B
head -c 60 sB/log.json >start; [ "$CONTROL" = 1 ] && printf X | dd of=sB/log.json conv=notrunc status=none; wait_for umount fsB
[ "$CONTROL" = 1 ] || for at in $(grep -abo -F -f start disk | cut -d: -f1); do printf X | dd of=disk bs=1 seek="$at" conv=notrunc status=none; done
mount -o loop disk fsB || broken mount
"$SB" origin --listen $B --store sB --peers $PEERS 2>B.log &
await 15 sb images --check || wrong "the origin does not recover: $(tail -n 1 B.log)"
right "the origin has recovered"
