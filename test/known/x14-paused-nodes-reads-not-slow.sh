#!/bin/bash
# A guest's read waits for 4 s while its node is paused. The stall is in the VM's worst wait, but the read is not among those over 2 s.
# Cause: a read is timed from when the node takes it out of its socket (internal/disk/device).
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. Needs jq and qemu-io. CONTROL=1 pauses nothing.
PORT=28370
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PIDS=()
cleanup() { kill -CONT "${PIDS[@]}" 2>/dev/null; kill "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; : >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_ORIGINS=$O
await() { for _ in $(seq 150); do "$@" >/dev/null 2>&1 && return; sleep .1; done; return 1; }
farm() { "$SB" farm --json | jq -e "$1"; }
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
await "$SB" images || exit 2
head -c 1M /dev/urandom | "$SB" publish - --format raw --size 1M --name rc1 --to $O >/dev/null 2>&1 || exit 2
"$SB" node --listen 127.0.0.1:$((PORT + 1)) --data n --memory 128MiB --no-keep-awake 2>node.log & NODE=$!; PIDS+=($!)
await "$SB" attach rc1 --vm vm --data n || exit 2
mkfifo commands; qemu-io -r -f raw "$("$SB" attach rc1 --vm vm --data n)" <commands >/dev/null & PIDS+=($!)
exec 3>commands; echo 'read 0 4k' >&3
await farm '.images[0].reads == 1' || exit 2
[ "${CONTROL:-}" = 1 ] || kill -STOP $NODE
echo 'read 512k 4k' >&3; sleep 4; kill -CONT $NODE
await farm '.images[0].reads == 2' || exit 2
[ "${CONTROL:-}" = 1 ] || farm '.images[0].slow_reads > 0' >/dev/null && exit 0
echo "WRONG: a read waited for 4 s, and the image's slow_reads is $(farm '.images[0].slow_reads')"; exit 1
