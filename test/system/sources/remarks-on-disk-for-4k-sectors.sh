#!/usr/bin/env bash
# N2609: publishing.md: guests get sectors of 512 bytes, so a VHDX with sectors of 4 KiB is refused. A raw or qcow2 disk that was made for such
# sectors is published with no remark, and its name is spent. Its GPT starts at byte 4096, where no guest looks, so nothing boots.
# CONTROL=1 partitions the disk for sectors of 512 bytes.
. "${LIB:?}/preamble.bash"
truncate -s 64M disk.raw; loop=$(loop_device --sector-size $((CONTROL ? 512 : 4096)) disk.raw) || broken losetup
printf 'label: gpt\n,\n' | sfdisk -q --no-tell-kernel "$loop" >said 2>&1 || broken sfdisk
qemu-img convert -f raw -O qcow2 disk.raw disk.qcow2 || broken qemu-img
if [ "$CONTROL" != 1 ]; then
	exits 1 publish disk.qcow2 --name rc1 --store s
	grep -q 'sectors of 4 KiB' said || wrong "publish said only: $(cat said)"
	exits 0 publish disk.qcow2 --name rc1 --store s --allow-large-sectors
	right "it is refused, unless the user says that guests get such sectors"
fi
exits 0 publish disk.qcow2 --name rc1 --store s
right "guests see the partition"
