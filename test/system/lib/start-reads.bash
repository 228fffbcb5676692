# shellcheck shell=bash
# The start of the scripts about hosts' reads and warming.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount bash "$0" "$(realpath "$1")"
ip link set lo up || exit 2
export SB=$1 CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2; declare -A PID
trap '{ fsfreeze -u "$W/fs"; kill -9 $(jobs -pr); wait; cd /; umount -l "$W/fs"; rm -rf "$W"; } >/dev/null 2>&1' EXIT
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
