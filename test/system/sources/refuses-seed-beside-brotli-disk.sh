#!/usr/bin/env bash
# N2280, docs/publishing.md: an archive is refused if more than one of its files could be the disk. A seed was published in place
# of the disk beside it, if that was packed with Brotli. CONTROL=1 leaves the disk unpacked.
. "${LIB:?}/preamble.bash"
truncate -s 512K root.raw && mkfs.ext2 -q root.raw && yes seed | head -c 1M >seed.img || broken "making the disks"
# These bytes start a stored block of 512 KiB, and end the stream.
{ printf '\xf4\xff\x7f\x01'; cat root.raw; printf '\x03'; } >root.raw.br
disk=root.raw.br; [ "$CONTROL" = 1 ] && disk=root.raw
tar cf vm.tar seed.img $disk || broken tar
exits 1 publish vm.tar --name rc1 --store s
grep -q 'only one disk' said || broken "$(cat said)"
right refused
