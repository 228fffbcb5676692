#!/usr/bin/env bash
# N50: I3 (what is left of N50): an image shares pieces with a parent of another codec, and its packs are lost. Publishing the same file again
# is refused, with the true cause, so the image cannot be repaired.
# Cause: only the lost index said how each piece was compressed. CONTROL=1 uses one codec.
# Open bug.
. "${LIB:?}/preamble.bash"
pub() { "$SB" publish "$1.raw" --format raw --name "$1" --store s "${@:2}" >log 2>&1; }
codec=lz4; [ "$CONTROL" = 1 ] && codec=zstd
seq 1 400000 | head -c 2M >rc2.raw; head -c 1M rc2.raw >rc1.raw
pub rc1 --codec $codec && pub rc2 || { cat log; exit 2; }
rm s/packs/*
pub rc2 || wrong "$(cat log)"
