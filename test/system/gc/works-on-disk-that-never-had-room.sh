#!/bin/bash
# X33: C11 (what is left of X33): a store is restored with only its packs and records onto a disk that is full before its origin starts. `rm` fails.
# Cause: a removal must be written before anything may go, and there is nothing to give up. CONTROL=1 restores all of it.
# Usage: $0 PATH_TO_SWARMBOOT, as root.
# Open bug.
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PID=
trap '{ kill -9 $PID; wait; cd /; umount -l "$W/fs"; rm -rf "$W"; } 2>/dev/null' EXIT
O=127.0.0.1:29105; : >empty.toml; export SWARMBOOT_CONFIG=$W/empty.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_ORIGINS=$O
mkdir fs; mount -t tmpfs -o size=32M tmpfs fs && "$SB" keygen --out k >/dev/null 2>&1 || exit 2
head -c 4M /dev/urandom >rc1.raw; "$SB" publish rc1.raw --format raw --name rc1 --store fs/s >/dev/null 2>&1 || exit 2
[ "${CONTROL:-0}" = 1 ] || find fs/s -type f ! -path 'fs/s/packs/*' ! -path 'fs/s/images/*' -delete
cat /dev/zero >fs/filler 2>/dev/null
"$SB" origin --listen $O --store fs/s 2>origin.log & PID=$!
for _ in $(seq 100); do "$SB" images >/dev/null 2>&1 && up=1 && break; sleep .1; done; [ "${up:-}" ] || exit 2
"$SB" rm rc1 && "$SB" gc || { echo "WRONG: the full disk cannot be freed"; exit 1; }
