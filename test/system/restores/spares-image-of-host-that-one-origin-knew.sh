#!/usr/bin/env bash
# X4: a new host reaches only origin B, while A is down, and keeps a disk. Then the host is off, and B's volume is rolled back to a snapshot
# from its last stop. No origin knows the host, so only the trash keeps the disk's removed image.
# CONTROL=1 restores the files, and not the volume.
. "${LIB:?}/preamble.bash"
truncate -s 400M disk.img; mkfs.ext4 -q disk.img && mkdir fs && mount -o loop disk.img fs && mkdir fs/s && ln -s fs/s sB || broken "a loop device"
farm $A $B; origin A; origin B; pub rc0; slow=(--read-patience 3s --background-rate 64KiB)
SIZE=16M pub rc1; stop A B; snapshot fs/s backup; wait_for umount fs && cp disk.img snapshot.img && mount -o loop disk.img fs || broken snapshot
origin B; node 1 "${slow[@]}"
"$SB" attach rc1 --stale-ok --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; stop 1 B
if [ "$CONTROL" = 1 ]; then rm -r fs/s; cp -a backup fs/s; else wait_for umount fs && mount -o loop snapshot.img fs; fi || broken restore
origin A; origin B; await 10 "$SB" rm rc1 || broken rm
exits 0 gc; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"
