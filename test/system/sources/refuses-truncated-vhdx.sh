#!/usr/bin/env bash
# N1572: I11, I12 (truncated disks are refused; no name without the right bytes): a VHDX of an 8 GiB disk that has lost its last 5 MiB is
# published with exit 0 and no warning. The lost data, and the backup GPT, read as zeros, and the name is spent for good.
# Cause: survey (internal/image/source/convert.go) trusts QEMU to refuse a truncated VHDX, but above 4 GiB QEMU leaves one block
# unchecked. fitsFile sees the cut, and openForeignImage then converts instead of refusing. CONTROL=1 leaves the file whole.
. "${LIB:?}/preamble.bash"
truncate -s 8G disk.raw; printf 'label: gpt\n,\n' | sfdisk -q disk.raw || exit 2
for at in 1 8184; do head -c 6M /dev/urandom | dd of=disk.raw bs=1M seek=$at conv=notrunc iflag=fullblock status=none; done
qemu-img convert -f raw -O vhdx disk.raw disk.vhdx || exit 2
[ "$CONTROL" = 1 ] || truncate -s -5M disk.vhdx
want=$("$SB" publish disk.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
"$SB" publish disk.vhdx --name rc1 --store s >out 2>log || { [ "$CONTROL" = 1 ] && exit 2; echo "refused: $(cat log)"; exit 0; }
[ "$(tail -n 1 out)" = "$want" ] || wrong "the truncated VHDX was published as another disk, with exit 0: $(cat log)"
