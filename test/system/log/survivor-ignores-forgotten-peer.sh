#!/bin/bash
# X135, help forget: it tells the origins that a member "is gone for good". One of two origins dies, and is forgotten by force.
# The survivor works until it restarts. It then waits for the forgotten one, and gives no tags while that is in its peers.
# Cause: a lone log waits for every listed peer, forgotten or not, since it may be a backup (Member.awaits in internal/origin/raftlog/member/found.go).
# CONTROL=1 takes the address out of peers.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Open bug.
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
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A $B; origin A; origin B; pub rc1 --tag latest; SIG=KILL stop B; export SWARMBOOT_ORIGINS=$A
await 30 sb forget $B --force && await 20 gives latest rc1 || broken forget
stop A; [ "$CONTROL" = 1 ] && farm $A; origin A
await 25 gives latest rc1 || wrong "25 s after the restart: $(tail -n 1 said)"
right "the survivor gives tags"
