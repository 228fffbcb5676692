#!/usr/bin/env bash
# X118, I11: a half-written disk was published through a writable loop device while its file's writer is idle.
# Cause: the device itself has the file open for writing, so the kernel's refusal of a file lease shows no other writer.
# CONTROL=1 makes the device read-only.
. "${LIB:?}/preamble.bash"
exec 7>disk.raw; head -c 2M /dev/urandom >&7; truncate -s 4M disk.raw
mode=(); [ "$CONTROL" = 1 ] && mode=(--read-only)
device=$(loop_device "${mode[@]}" disk.raw) || broken losetup
"$SB" publish "$device" --name rc1 --store s >said 2>&1 7>&-; code=$?
[ $code = 0 ] && wrong "half of a disk was published"
grep -q 'open for writing' said || broken "$(cat said)"
right refused
