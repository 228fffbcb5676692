# shellcheck shell=bash
# The start of the scripts about jobs on one host.
set -u
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount "$0" "$@"
ip link set lo up || exit 2
export SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2
trap '{ kill -9 $(jobs -pr); wait; cd /; rm -rf "$W"; } 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .02; done; }
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_DATA=$W/n
A=127.0.0.1:7400
printf 'origins = ["%s"]\n' $A >sb.toml
"$SB" keygen --out k >/dev/null 2>&1 || broken keygen
"$SB" origin --listen $A --store s 2>>origin.log & ORIGIN=$!
head -c 4M /dev/urandom >rc1.raw
await 15 "$SB" publish rc1.raw --format raw --name rc1 --tag latest || broken publish
node() { "$SB" node --listen 127.0.0.1:7405 --memory 256MiB "$@" 2>>node.log & NODE=$!; await 10 "$SB" status || broken node; }
