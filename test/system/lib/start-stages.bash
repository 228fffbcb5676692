# shellcheck shell=bash
# The start of the scripts about a publish's stages on a pair of origins.
set -u
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount bash "$0" "$@"
ip link set lo up
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2; declare -A PID
trap '{ kill -9 $(jobs -pr); wait; cd /; rm -rf "$W"; } 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .05; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
A=127.0.0.1:7001 B=127.0.0.1:7002
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off XDG_CACHE_HOME=$W/cache TMPDIR=$W
printf 'origins = ["%s","%s"]\n' $A $B >sb.toml; PEERS=$A,$B
"$SB" keygen --out k >/dev/null 2>&1 || broken keygen
origin() { "$SB" origin --listen "${!1}" --store "s$1" --peers $PEERS 2>>"$1.log" & PID[$1]=$!; await 10 listens "${!1}" || broken "origin $1"; }
