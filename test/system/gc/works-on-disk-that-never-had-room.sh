#!/usr/bin/env bash
# X33: C11 (what is left of X33): a store is restored with only its packs and records onto a disk that is full before its origin starts. `rm` fails.
# Cause: a removal must be written before anything may go, and there is nothing to give up. CONTROL=1 restores all of it.
# Open bug.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A
mkdir fs; mount -t tmpfs -o size=32M tmpfs fs || broken mount
head -c 4M /dev/urandom >rc1.raw; "$SB" publish rc1.raw --format raw --name rc1 --store fs/s >/dev/null 2>&1 || exit 2
[ "$CONTROL" = 1 ] || find fs/s -type f ! -path 'fs/s/packs/*' ! -path 'fs/s/images/*' -delete
fill fs
STORE=fs/s origin A; wait_for "$SB" images
"$SB" rm rc1 && "$SB" gc || wrong "the full disk cannot be freed"
