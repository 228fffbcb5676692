#!/usr/bin/env bash
# X70: the second part of a split gzip file, under the name that split gives by default, was published as a raw disk.
# Cause: neither its bytes nor its name tell it from other data. CONTROL=1 gives it a name that tells.
. "${LIB:?}/preamble.bash"
prefix=x; [ "$CONTROL" = 1 ] && prefix=disk.gz.
seq 1 400000 | gzip | split -b 256K - $prefix && [ -s ${prefix}ab ] || exit 2
if "$SB" publish ${prefix}ab --name a --store s >log 2>&1; then wrong "$(cat log)"; fi
grep -q 'split file' log || { cat log; exit 2; }
