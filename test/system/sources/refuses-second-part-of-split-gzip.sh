#!/bin/bash
# X70: the second part of a split gzip file, under the name that split gives by default, was published as a raw disk.
# Cause: neither its bytes nor its name tell it from other data. CONTROL=1 gives it a name that tells. Usage: $0 PATH_TO_SWARMBOOT.
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
: >empty.toml; export SWARMBOOT_CONFIG=$W/empty.toml
prefix=x; [ "${CONTROL:-0}" = 1 ] && prefix=disk.gz.
seq 1 400000 | gzip | split -b 256K - $prefix && [ -s ${prefix}ab ] || exit 2
if "$SB" publish ${prefix}ab --name a --store s >log 2>&1; then echo "WRONG: $(cat log)"; exit 1; fi
grep -q 'split file' log || { cat log; exit 2; }
