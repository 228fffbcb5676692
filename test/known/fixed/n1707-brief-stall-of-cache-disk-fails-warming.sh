#!/bin/bash
# R10, R14: a slow cache disk costs only time, and the code gives it 10 s. The cache disks of idle hosts stall for 3 s as a warming begins.
# `warm --farm --wait` exits 1 with "the disk does not answer", and `publish --warm` would move its tag with those hosts cold.
# Cause: Cache.Fault (internal/swarm/cache/kept.go) times the stall from the last call of an earlier warming, if nothing was written since.
# That holds by chance after a plain warming (1 of 32 hosts). Here that warming is slow and called off, so it holds for most.
# CONTROL=1 leaves the earlier warming out. Needs a loop device.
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
truncate -s 600M dev && mkfs.ext4 -q dev && mkdir fs && mount -o loop dev fs || broken mount
origin; pub first 4M; pub second 8K; stop origin; origin # so that hosts do not fetch the uploads
for i in $(seq 6); do mkdir n$i fs/$i; ln -s "$W/fs/$i" n$i/cache; node $i --background-rate 20kB/s; done
for i in $(seq 6); do await "$SB" status --data n$i; done
[ "$CONTROL" = 1 ] || { await "$SB" warm first --farm; sleep 4; await "$SB" rm first; }
sleep 14; fsfreeze -f fs || broken freeze
"$SB" warm second --farm --wait 2>warm.log & warm=$!
sleep 3; fsfreeze -u fs
wait $warm && right "the warming waited for the disks"
grep -q 'does not answer' warm.log || broken warm
wrong "after a stall of 3 s: $(tail -n 1 warm.log)"
