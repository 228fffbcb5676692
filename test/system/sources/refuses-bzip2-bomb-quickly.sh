#!/usr/bin/env bash
# X71: a bzip2 file of one byte and then 1 TiB of zeros is not refused within 5 s.
# Cause: only unpacking shows its length, and for 256 GiB it is a nearly empty disk. CONTROL=1 gives --size, and sets no time.
# Open bug.
. "${LIB:?}/preamble.bash"
python3 -c 'import bz2, sys; sys.stdout.buffer.write(bz2.compress(b"\1") + bz2.compress(bytes(32 << 20)) * 32768)' >bomb.bz2 || broken bzip2
seconds=5 size=(); [ "$CONTROL" = 1 ] && seconds=0 size=(--size 64MiB)
timeout $seconds "$SB" publish bomb.bz2 "${size[@]}" --name rc1 --store s >said 2>&1
[ $? = 124 ] && wrong "still unpacking after $seconds s"
grep -q -e --size said || broken "$(cat said)"
right refused
