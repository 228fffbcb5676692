#!/usr/bin/env bash
# X103's fix must not stop a sound farm. A lone origin's file system is mounted anew, from another device and at another place, and
# its store is then renamed and given to another group. A narrower key works after each.
. "${LIB:?}/preamble.bash"
sb keygen --from k --role publisher --label ci --out ci.key || broken keygen
truncate -s 400M disk.img; mkfs.ext4 -q disk.img && mkdir fs other && mount -o loop disk.img fs || broken "a loop device"
works() { STORE=$1 origin A; await 30 "$SB" tag rc1 "$2" --key ci.key && gives "$2" rc1 --key ci.key || wrong "$2: $(cat await.log said)"; stop A; }
farm $A; STORE=fs/s origin A; pub rc1; SIG=KILL stop A
wait_for umount fs && cp disk.img moved.img && mount -o loop disk.img fs && mount -o loop moved.img other || broken remount
works other/s remounted
mv other/s other/renamed; chgrp -R 1 other/renamed; works other/renamed renamed
right "the store is still the original"
