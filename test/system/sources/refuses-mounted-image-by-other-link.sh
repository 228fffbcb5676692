#!/usr/bin/env bash
# N702: publishing.md (it refuses "a file that a loop device has open for writing"): a build mounts work.img, gives it its final name with `ln` and `rm`,
# and publishes that while it is still mounted. publish exits 0, and binds a file system without its newest file.
# Cause: refuseLoopWriters skips a device whose path ends in " (deleted)", even if the kernel says that the file has a writer and the sizes match.
# CONTROL=1 uses `mv`.
. "${LIB:?}/preamble.bash"
farm $A; origin A; mkdir fs; truncate -s 64M work.img; mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 work.img && mount "$(loop_device work.img)" fs || broken mount
sleep 2; echo hello >fs/newest
if [ $CONTROL = 1 ]; then mv work.img final.img; else ln work.img final.img; rm work.img; fi
"$SB" publish final.img --name rc1 || right "it is refused"
node 1; qemu-img convert -f raw -O raw "$("$SB" attach rc1 --vm v --data n1)" got.img || broken read
debugfs -R 'cat newest' got.img 2>/dev/null | grep -q hello && right "the image has the file"
wrong "a mounted image was published, without its newest file"
