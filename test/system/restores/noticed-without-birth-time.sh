#!/usr/bin/env bash
# N971, promise 6: the only origin's store is on a file system with no time of birth, here ext4 with 128-byte inodes. It is backed up with cp -a, a new host
# keeps a disk and is switched off, and the backup is copied back in place. gc must not free that disk's image. CONTROL=1 takes 256-byte inodes.
. "${LIB:?}/preamble.bash"
slow=(--read-patience 3s --background-rate 64KiB)
truncate -s 300M disk; mkdir fs; mkfs.ext4 -q -I $((CONTROL ? 256 : 128)) disk >/dev/null 2>&1 && mount -o loop disk fs || broken mount; mkdir fs/s; ln -s fs/s sA
farm $A; origin A; node 2; SIZE=16M pub rc1; wait_for hosts_up 1; stop A; origin A; wait_for hosts_up 1; stop A; cp -a fs/s backup
origin A; node 1 "${slow[@]}"; "$SB" attach rc1 --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; wait_for reported job; stop 1 A
cp -a backup/. fs/s; origin A; await 10 "$SB" rm rc1 || broken rm; "$SB" gc || broken gc; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"
