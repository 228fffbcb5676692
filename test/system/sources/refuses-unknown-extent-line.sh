#!/usr/bin/env bash
# N2281, docs/publishing.md: publish gives the right disk or refuses. A VMDK descriptor's line for an extent was passed over if its
# first word was damaged or in lower case, and the disk was published without that part. CONTROL=1 damages a later word.
. "${LIB:?}/preamble.bash"
yes one | head -c 1M >vm-f001.vmdk; yes two | head -c 1M >vm-f002.vmdk
start='rw 2048 FLAT'; [ "$CONTROL" = 1 ] && start='RW 2048 flat'
printf '# Disk DescriptorFile\ncreateType="twoGbMaxExtentFlat"\nRW 2048 FLAT "vm-f001.vmdk" 0\n%s "vm-f002.vmdk" 0\n' "$start" >vm.vmdk
exits 1 publish vm.vmdk --follow-backing --name rc1 --store s
grep -q 'with the extent' said || broken "$(cat said)"
right refused
