#!/bin/bash
# Shows only sometimes.
# A node is older than its origin. Reads that it serves after the origin's start, and before the origin first samples it, are never counted.
# Cause: Watcher.count (internal/origin/dashboard/count.go) takes all of such a host's first report for its past. A relay holds that report back here.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. Needs socat, curl and qemu-io. CONTROL=1 reads later.
PORT=28360
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PIDS=()
cleanup() { kill "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; PAGE=127.0.0.1:$((PORT + 3)); : >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
await() { for _ in $(seq 150); do "$@" >/dev/null 2>&1 && return; sleep .1; done; return 1; }
origin() { "$SB" origin --listen $O --store s --monitor $PAGE 2>>origin.log & ORIGIN=$!; PIDS+=($!); await "$SB" images --origins $O || exit 2; }
relay() { socat TCP-LISTEN:$((PORT + 2)),bind=127.0.0.1,reuseaddr,fork TCP:$O 2>/dev/null & RELAY=$!; PIDS+=($!); }
read_disk() { qemu-io -r -f raw -c 'read 0 4k' "$URI" >/dev/null || exit 2; }
metrics() { curl -s --noproxy '*' "http://$PAGE/metrics"; }
has() { metrics | grep -q "$1"; }
"$SB" keygen --out k >/dev/null || exit 2
origin; relay
head -c 1M /dev/urandom | "$SB" publish - --format raw --size 1M --name rc1 --to $O >/dev/null 2>&1 || exit 2
"$SB" node --listen 127.0.0.1:$((PORT + 1)) --origins 127.0.0.1:$((PORT + 2)) --data n --memory 128MiB --no-keep-awake 2>node.log & PIDS+=($!)
await "$SB" attach rc1 --vm vm --data n || exit 2
URI=$("$SB" attach rc1 --vm vm --data n); read_disk
kill $RELAY $ORIGIN; wait $RELAY $ORIGIN 2>/dev/null
origin
[ "${CONTROL:-}" = 1 ] || read_disk
relay; await has 'farm_vms 1' || exit 2
[ "${CONTROL:-}" != 1 ] || read_disk
await has 'farm_read_seconds_count [1-9]' && exit 0
echo "WRONG: a guest read after the origin's start, and the origin says: $(metrics | grep farm_read_seconds_count)"; exit 1
