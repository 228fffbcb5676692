#!/usr/bin/env bash
# N447: state.json rots on the device of a farm's only origin. `verify` must read past the page cache and say so, while the origin can still write
# a sound copy, and `images --check` must have it do that. CONTROL=1 drops that file's cached pages before `verify`.
. "${LIB:?}/preamble.bash"
mkdir fs; truncate -s 100M img; mkfs.ext4 -q -b 4096 img && mount -o loop img fs && mkdir fs/s && ln -s fs/s sA || broken mount
farm $A; origin A; pub rc1 --tag latest; sleep 2; sync -f fs
block=$(filefrag -v sA/state.json | awk '$1 == "0:" {print $4 + 0}'); [ "$block" -gt 0 ] || broken filefrag
printf XXXX | dd of=img bs=1 seek=$((block * 4096 + 100)) conv=notrunc,fsync status=none
dd if=sA/state.json iflag=direct bs=4k status=none | grep -q XXXX || broken "the device has no damage"
[ "$CONTROL" = 1 ] && dd if=sA/state.json iflag=nocache count=0 status=none
"$SB" verify --store sA && wrong "verify passed"
"$SB" images --check; exits 0 verify --store sA
stop A; wait_for umount fs && mount -o loop img fs || broken remount; origin A
await 20 sh -c '"$0" tags | grep latest' "$SB" && right "the tag is there"
wrong "after a reboot the tag is gone"
