#!/usr/bin/env bash
# X71: a zstd file of one byte and then 1 TiB of zeros took minutes to refuse.
# Cause: until 256 GiB were unpacked, it looked like a nearly empty disk.
# CONTROL=1 gives --size, and sets no time.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
printf '\1' | zstd >bomb.zst && head -c 256M /dev/zero | zstd >zeros || exit 2
yes zeros | head -n 4096 | xargs cat >>bomb.zst || exit 2
seconds=5 size=(); [ "$CONTROL" = 1 ] && seconds=0 size=(--size 64MiB)
time timeout $seconds "$SB" publish bomb.zst "${size[@]}" --name a --store s >log 2>&1
[ $? = 124 ] && wrong "still unpacking after $seconds s"
grep -q -e --size log || { cat log; exit 2; }
