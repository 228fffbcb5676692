#!/usr/bin/env bash
# X103, the limit of promise 7: the device under every member goes back to a snapshot, and no host that heard of the later move calls.
# No program can tell that from a restart, so the old tag is confirmed. CONTROL=1 restores a `cp` of each store instead.
# Stated limit.
# docs/promises.md states it under "A storage snapshot cannot be told from the original".
. "${LIB:?}/preamble.bash"
truncate -s 600M disk.img; mkfs.ext4 -q disk.img && mkdir fs && mount -o loop disk.img fs && mkdir fs/A fs/B || broken "a loop device"
ln -s fs/A sA; ln -s fs/B sB
farm $A $B; origin A; origin B; pub good; pub bad --tag latest; stop A B
cp -a fs copy && wait_for umount fs && cp disk.img snapshot.img && mount -o loop disk.img fs || broken snapshot
origin A; origin B; wait_for "$SB" tag good latest; stop A B
if [ "$CONTROL" = 1 ]; then rm -r fs/A fs/B; cp -a copy/A copy/B fs; else wait_for umount fs && mount -o loop snapshot.img fs; fi || broken restore
woken() { sb tag bad probe || grep -q -- --lost-history said; }
origin A; origin B; wait_for woken; gives latest bad && wrong "the tag was rolled back to good, and export wrote bad"
right "the old tag is not given"
