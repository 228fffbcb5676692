#!/bin/bash
# Promise O2: exit 1 means that the command would fail again, and a full machine gives 75.
# A publish to an origin whose disk is full exits 1. The same command succeeds once there is room.
# Cause: Origin.receive (internal/origin/upload.go) returns the store's ENOSPC without retry.Later. CONTROL=1 does not fill the disk.
set -u
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
if [ -z "${W_INSIDE:-}" ]; then
  W_INSIDE=$(mktemp -d) || exit 2; export W_INSIDE; trap 'rm -rf "$W_INSIDE"' EXIT
  unshare --net --mount bash "$0" "$SB"; exit
fi
ip link set lo up && mount -t tmpfs none /dev/shm && cd "$W_INSIDE" || exit 2
W=$PWD BIN=$SB; declare -A PID
trap '{ kill -9 $(jobs -pr); wait; } 2>/dev/null' EXIT
A=127.0.0.1:7400 B=127.0.0.1:7401 C=127.0.0.1:7402 V=127.0.0.1:7403
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_KEEP_AWAKE=false XDG_CACHE_HOME=$W/cache; : >sb.toml
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >last.log 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
list() { local l; l=$(printf '"%s",' "$@"); echo "[${l%,}]"; }
member() { "$BIN" "$1" --listen "${!2}" --store "s$2" "${@:3}" 2>>"$2.log" & PID[$2]=$!; await 10 listens "${!2}" || broken "$1 $2"; }
node() { "$BIN" node --listen "127.0.0.1:$((7410 + $1))" --data "n$1" --memory 256MiB "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 10 "$BIN" vms --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; done; for p; do wait "${PID[$p]}" 2>/dev/null; done; }
pub() { [ -e "$1.raw" ] || head -c 2M /dev/urandom >"$1.raw"; await 15 "$BIN" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1"; }

"$SB" keygen --out k &>/dev/null && mkdir fs && mount -t tmpfs -o size=64M none fs && mkdir fs/store && ln -s fs/store sA || broken set-up
echo "origins = $(list $A)" >sb.toml
member origin A; pub rc1; head -c 20M /dev/urandom >rc2.raw
[ "$CONTROL" = 1 ] || cat /dev/zero >fs/other 2>/dev/null
"$SB" publish rc2.raw --format raw --name rc2 &>said; code=$?
rm -f fs/other; pub rc2
[ $code != 1 ] || wrong "exit 1, and the repeat succeeds: $(tail -n 1 said)"
right "exit $code"
