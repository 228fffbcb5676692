#!/bin/bash
# The runbook: `verify` "exits 1 ... if its catalogue is damaged", and it "reads past the page cache" (CHANGELOG.md). catalog.json rots on the device of a farm's
# only origin. `verify` exits 0, while the origin could still have written a sound copy. At the next boot every tag is lost. Cause: Saved.Check (catalog/unrecorded.go)
# and Store.readRecord read through the page cache; N23's fix covers only packs. CONTROL=1 drops that file's cached pages before `verify`.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710
. "$(dirname "$0")/../farm.bash"
mkdir fs; truncate -s 100M img; mkfs.ext4 -q -b 4096 img && mount -o loop img fs && mkdir fs/s && ln -s fs/s sA || broken mount
farm $A; origin A; pub rc1 --tag latest; sleep 2; sync -f fs
block=$(filefrag -v sA/catalog.json | awk '$1 == "0:" {print $4 + 0}'); [ "$block" -gt 0 ] || broken filefrag
printf XXXX | dd of=img bs=1 seek=$((block * 4096 + 100)) conv=notrunc,fsync status=none
dd if=sA/catalog.json iflag=direct bs=4k status=none | grep -q XXXX || broken "the device has no damage"
[ "$CONTROL" = 1 ] && dd if=sA/catalog.json iflag=nocache count=0 status=none
"$SB" verify --store sA || right "verify found the damage"
stop A; umount fs && mount -o loop img fs || broken remount; origin A; sleep 2
"$SB" tags | grep -q latest && right "the tag is there"
wrong "verify passed, and after a reboot the tag is gone: $(ls sA | grep damaged)"
