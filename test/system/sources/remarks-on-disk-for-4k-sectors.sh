#!/usr/bin/env bash
# N2609: publishing.md: guests get sectors of 512 bytes, so a VHDX with sectors of 4 KiB is refused. A raw or qcow2 disk that was made for such
# sectors is published with no remark, and its name is spent. Its GPT starts at byte 4096, where no guest looks, so nothing boots.
# Cause: outerSize (internal/image/source/stated.go) finds that GPT, and reports it as it does any other.
# CONTROL=1 partitions the disk for sectors of 512 bytes.
# Open bug.
. "${LIB:?}/preamble.bash"
truncate -s 64M disk.raw; loop=$(loop_device --sector-size $((CONTROL ? 512 : 4096)) disk.raw) || broken losetup
printf 'label: gpt\n,\n' | sfdisk -q --no-tell-kernel "$loop" >said 2>&1 || broken sfdisk
qemu-img convert -f raw -O qcow2 disk.raw disk.qcow2 || broken qemu-img
"$SB" publish disk.qcow2 --name rc1 --store s >out 2>said || { [ "$CONTROL" = 1 ] && broken publish; right "refused: $(cat said)"; }
grep -qi sector said && right "publish remarks on the sectors"
sfdisk -d disk.raw 2>/dev/null | grep -q '^label: gpt' || wrong "with sectors of 512 bytes the disk has no GPT, and publish said only: $(cat said)"
right "guests see the partition"
