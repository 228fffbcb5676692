#!/bin/bash
# N2280, docs/publishing.md: an archive is refused if more than one of its files could be the disk. A seed was published in place
# of the disk beside it, if that was packed with Brotli. CONTROL=1 leaves the disk unpacked.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=22800
. "$(dirname "$0")/../lib/farm.bash"
truncate -s 512K root.raw && mkfs.ext2 -q root.raw && yes seed | head -c 1M >seed.img || broken "making the disks"
# These bytes start a stored block of 512 KiB, and end the stream.
{ printf '\xf4\xff\x7f\x01'; cat root.raw; printf '\x03'; } >root.raw.br
disk=root.raw.br; [ "$CONTROL" = 1 ] && disk=root.raw
tar cf vm.tar seed.img $disk || broken tar
exits 1 publish vm.tar --name rc1 --store s
grep -q 'only one disk' said || broken "$(cat said)"
right refused
