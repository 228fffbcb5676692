# shellcheck shell=bash
# The start of the scripts about origins that may run as another user, or on mounts of their own.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
set -u; ip link set lo up || exit 2
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}; W=$(mktemp -d) && cd "$W" || exit 2; declare -A PID
cleanup() { kill -9 $(jobs -pr); wait; cd /; findmnt -rno TARGET | grep "^$W/" | xargs -r umount -l; rm -rf "$W"; }
trap 'cleanup 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 said ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
sb() { "$SB" "$@" >said 2>&1; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }; A=127.0.0.1:7400 B=127.0.0.1:7401 V=127.0.0.1:7402
farm() { local l; l=$(printf '"%s",' "$@"); printf 'origins = [%s]\n[origin]\npeers = [%s]\n' "$l" "$l" >sb.toml; }
start_origin() { ${AS:-} "$SB" origin --listen "${!1}" --store "s$1" "${@:2}" 2>>"$1.log" & PID[$1]=$!; await 10 listens "${!1}"; }
origin() { start_origin "$@" || broken "origin $1"; }
