#!/usr/bin/env bash
# N1623: I4 (the only disk in a tar is read): a sound `tar -S` of a raw disk with some 43,000 holes or more, as a large, trimmed
# disk has, is refused in a library's words, "archive/tar: sparse map too long", with no advice. tar extracts it well.
# Cause: readTar (internal/image/source/archive.go), and containerDisk.nextEntry, use archive/tar, which takes sparse maps of up
# to 1 MiB. CONTROL=1 has 30,000 holes.
. "${LIB:?}/preamble.bash"
holes=45000; [ "$CONTROL" = 1 ] && holes=30000
python3 -c "
with open('disk.raw', 'wb') as f:
    f.truncate(1 << 30)
    for i in range($holes): f.seek(i * 16384); f.write((i + 1).to_bytes(8, 'big') * 512)" || exit 2
tar --format=oldgnu -Sczf image.tar.gz disk.raw && tar -dzf image.tar.gz || exit 2
want=$("$SB" publish disk.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
[ "$("$SB" publish image.tar.gz --name rc1 --store s 2>log | tail -n 1)" = "$want" ] || wrong "the sound archive was not published: $(cat log)"
