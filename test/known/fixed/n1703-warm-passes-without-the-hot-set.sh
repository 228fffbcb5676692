#!/bin/bash
# R14: `warm --farm --wait` returns once every host has the image's hot set, and exits 1 if that does not fit in a host's cache.
# No fault is needed. If the hot set is over half of a host's cache, that host fetches only part of it, and is counted as warm.
# Cause: Image.Warm (internal/node/prefetch/image.go) cuts the list to CacheLimit/2, and returns no error.
# CONTROL=1 has a boot that reads less than half of a cache.
# Usage: $0 PATH_TO_SWARMBOOT, as root.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount bash "$0" "$(realpath "$1")"
ip link set lo up || exit 2
export SB=$1 CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2; declare -A PID
trap '{ fsfreeze -u "$W/fs"; kill -9 $(jobs -p); wait; cd /; umount -l "$W/fs"; rm -rf "$W"; } >/dev/null 2>&1' EXIT
mount -t tmpfs none /dev/shm || exit 2
: >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/key SWARMBOOT_MONITOR=off SWARMBOOT_ORIGINS=127.0.0.1:7000
broken() { echo "set-up failed: $*"; tail -n 3 said ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + 25)); until "$@" >said 2>&1; do [ $SECONDS -lt $end ] || broken "$*"; sleep .1; done; }
origin() { "$SB" origin --listen "$SWARMBOOT_ORIGINS" --store store "$@" 2>>origin.log & PID[origin]=$!; await "$SB" images; }
node() { "$SB" node --listen "127.0.1.$1:7001" --data "n$1" --memory 256MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!; await "$SB" vms --data "n$1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}" 2>/dev/null; done; }
pub() { head -c "$2" /dev/urandom >"$1.raw"; await "$SB" publish "$1.raw" --format raw --name "$1" "${@:3}"; }
await "$SB" keygen --out key
origin; pub base 64M
for i in 1 2 3 4 5 6 7 8; do node $i --rack a --cache-size 56MiB; done
for i in 1 2 3 4 5 6 7 8; do await "$SB" status --data n$i; done
reads=160; [ "$CONTROL" != 1 ] || reads=48
shuf -i 0-255 -n $reads --random-source base.raw | awk '{ print "read " $1 * 256 "k 256k" }' >boot
await "$SB" run base --data n1 -- sh -c 'qemu-io -r -f raw "$SWARMBOOT_URI" <boot'
sleep 1; "$SB" warm base --farm --wait 2>warm.log || { [ "$CONTROL" != 1 ] && right "warm fails: $(tail -n 1 warm.log)"; broken warm; }
sleep 2; await "$SB" hosts --image base --json
least=$(jq '[.. | .fraction? | numbers] | min * 100 | floor' said) || broken hosts
[ "$least" -ge 99 ] || wrong "warm exited 0, and a host has $least% of the hot set"
right "every host has the hot set"
