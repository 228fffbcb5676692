#!/bin/bash
# R14, R12: `warm --farm --wait` returns once every rack holds the whole image. No fault is needed.
# Rack a has six hosts, and rack b has three. The command exits 0 although neither rack has the image, and it stays so if the image is too
# large for one cache. With the origin and rack b away, a guest in rack a cannot read it.
# Cause: divide (internal/swarm/grid/rows.go) pools racks of under minRow (4) hosts, and foldSmall moves strays into a full rack's row. Shares
# are dealt by row, so those racks hold one copy between them. The manual gives no least size for a rack.
# CONTROL=1 gives rack b four hosts.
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
origin; pub base 48M
last=9; [ "$CONTROL" != 1 ] || last=10
for i in 1 2 3 4 5 6; do node $i --rack a --cache-size 60MiB; done
for i in $(seq 7 $last); do node $i --rack b --cache-size 60MiB; done
for i in $(seq $last); do await "$SB" status --data n$i; done
"$SB" warm base --farm --wait 2>warm.log || { grep -qi rack warm.log && right "warm says so"; broken warm; }
sleep 2; stop origin $(seq 7 $last)
held=$(du -cm n[1-6]/cache | tail -n 1 | cut -f 1)
uri=$("$SB" attach base --vm v --data n1 2>attach.log) || broken attach
timeout 15 qemu-img compare -q -f raw -F raw "$uri" base.raw && right "rack a serves the whole image"
[ "$held" -lt 48 ] || broken "the read failed, although rack a has $held MiB"
wrong "warm exited 0, rack a holds $held of 48 MiB, and its guest's read hangs"
