#!/usr/bin/env bash
# N2486: a later part of a split qcow2 file was published as a raw disk, if the first part held all of the image's present data.
# CONTROL=1 keeps that data in the later parts.
. "${LIB:?}/preamble.bash"
head -c 1M /dev/urandom >disk && truncate -s 8M disk && head -c 6M /dev/urandom >"more" && qemu-img convert -f raw -O qcow2 disk reverted &&
  qemu-img snapshot -c before reverted && qemu-io -c 'write -s more 2M 6M' reverted >/dev/null && qemu-img snapshot -c after reverted &&
  qemu-img convert -f raw -O qcow2 disk trimmed && qemu-io -c 'write -s more 2M 6M' trimmed >/dev/null || broken images
[ "$CONTROL" = 1 ] || { qemu-img snapshot -a before reverted && qemu-io -d unmap -c 'discard 2M 6M' trimmed >/dev/null; } || broken "going back"
split -d -b 4M reverted reverted && split -d -b 3M trimmed trimmed && [ ! -e reverted02 ] && [ -e trimmed02 ] || broken split
for part in reverted01 trimmed01; do # a last part, and a middle one
  exits 1 publish $part --name $part --store s
  grep -q 'split file' said || broken "$(cat said)"
done
right refused
