#!/bin/bash
# Promises U1 and U2: `backup` checks the copy, and one that is not whole exits 75.
# Four bytes of yesterday's backup rot. Today's `backup --reuse` of a sound store links that pack, says "checked", and exits 0.
# Cause: Backup.addPack (internal/image/store/backup.go) links the pack's receipt too, so ScrubDue skips it for three days.
# CONTROL=1 leaves out the rot.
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

"$SB" keygen --out k >/dev/null 2>&1 || broken keygen
echo "origins = $(list $A)" >sb.toml
member origin A; pub rc1
"$SB" backup --store sA --out monday &>last.log || broken backup
pack=monday/packs/$(ls -S monday/packs | head -n 1); touch -r "$pack" stamp # rot changes no time
[ "$CONTROL" = 1 ] || { printf XXXX | dd of="$pack" bs=1 seek=500000 conv=notrunc status=none; touch -r stamp "$pack"; }
"$SB" backup --store sA --out tuesday --reuse monday &>said || right "the backup has failed: $(cat said)"
"$SB" verify --store tuesday --origins none &>verify.log || wrong "$(cat said), but $(head -n 1 verify.log)"
right "the backup is whole"
