#!/bin/bash
# N50: I3 (what is left of N50): an image shares pieces with a parent of another codec, and its packs are lost. Publishing the same file again
# is refused, with the true cause, so the image cannot be repaired.
# Cause: only the lost index said how each piece was compressed. CONTROL=1 uses one codec. Usage: $0 PATH_TO_SWARMBOOT.
# Open bug.
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
: >empty.toml; export SWARMBOOT_CONFIG=$W/empty.toml
pub() { "$SB" publish "$1.raw" --format raw --name "$1" --store s "${@:2}" >log 2>&1; }
codec=lz4; [ "${CONTROL:-0}" = 1 ] && codec=zstd
seq 1 400000 | head -c 2M >rc2.raw; head -c 1M rc2.raw >rc1.raw
pub rc1 --codec $codec && pub rc2 || { cat log; exit 2; }
rm s/packs/*
pub rc2 || { echo "WRONG: $(cat log)"; exit 1; }
