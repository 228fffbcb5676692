#!/bin/bash
# X113, promise 6 and the brief: a bootable image can be read while an origin is up. An --early publisher dies in mid-upload.
# A disk that was attached meanwhile fails its reads after --read-patience, here 5 s, and a rebuilt source cannot have the name.
# Cause: startEarly (internal/upload/early.go) binds the name for good when the origins have only the index.
# CONTROL=1 lets the publisher live.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Stated limit.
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
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
same() { timeout 40 qemu-img compare -f raw -F raw "$1" "$2" >said 2>&1; }
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; node 1 --read-patience 5s; head -c 32M /dev/urandom >rc1.raw
tc qdisc add dev lo root tbf rate 16mbit burst 128k latency 50ms || broken tc
"$SB" publish rc1.raw --force-raw --name rc1 --early >publish.log 2>&1 & PID[P]=$!
await 40 grep -q '^bootable' publish.log && uri=$("$SB" attach rc1 --vm vm 2>said) || broken "rc1 is not bootable"
[ "$CONTROL" = 1 ] || SIG=KILL stop P
tc qdisc del dev lo root; same "$uri" rc1.raw && right "the disk is whole"
mv said answer; head -c 4M /dev/urandom >rc1.raw
sb publish rc1.raw --force-raw --name rc1 && right "reads fail, but the name is not spent"
wrong "a bootable image cannot be read ($(head -n 1 answer)), and its name is spent: $(tail -n 1 said)"
