# shellcheck shell=bash
# The start of the scripts about the log's members.
[ -n "${ISOLATED:-}" ] || { unshare --net --mount true || exit 2; ISOLATED=1 exec unshare --net --mount bash "$0" "$@"; }
set -u; ip link set lo up
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2; declare -A PID
cleanup() { for m in "$W"/fs*/; do fsfreeze -u "$m"; done; kill -9 $(jobs -pr); wait; cd /; for m in "$W"/fs*/; do umount -l "$m"; done; rm -rf "$W"; }
trap 'cleanup 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >said 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
A=127.0.0.1:7400 B=127.0.0.2:7400 V=127.0.0.3:7400 C=127.0.0.4:7400
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
# member origin|witness A starts one at $A on the folder sA, with the peers $PEERS. A firewall knows it by its group, 1000 + its last octet.
member() { local ip=${!2%:*}; setpriv --regid $((1000 + ${ip##*.})) --clear-groups "$SB" "$1" --listen "${!2}" --store "s$2" --peers "$PEERS" 2>>"$2.log" & PID[$2]=$!
  await 10 listens "${!2}" || [ -n "${MAY_REFUSE:-}" ] || broken "$1 $2"; }
node() { "$SB" node --listen "127.0.1.$1:7401" --data "n$1" --memory 128MiB "${@:2}" 2>>"n$1.log" & PID[$1]=$!; await 10 "$SB" vms --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}" 2>/dev/null; done; }
pub() { head -c 1M /dev/urandom >"$1.raw"; await 20 "$SB" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1: $(cat said)"; }
: >sb.toml; "$SB" keygen --out k >/dev/null 2>&1 || broken keygen
