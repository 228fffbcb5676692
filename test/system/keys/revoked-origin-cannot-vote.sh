#!/bin/bash
# N1600: K13, K10: "Once its key has expired or is revoked, an origin counts as down", and `revoke` names it as "shut out".
# An origin whose key file was replaced without a restart goes on voting after `revoke --force` of its present label. With the witness
# dead, it and the other origin still make a majority, and a tag moves. So it also goes on getting the farm's log.
# Cause: platform/keys/ring.go follow takes the new key but leaves the old key's connections open, and watch.go checks only the other side's key.
# CONTROL=1 starts the origin with the second key.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
set -u
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount "$0" "$@"
ip link set lo up || exit 2
export SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2
trap '{ kill -9 $(jobs -pr); wait; cd /; rm -rf "$W"; } 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .02; done; }
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
A=127.0.0.1:7400 B=127.0.0.1:7410 C=127.0.0.1:7420
printf 'origins = ["%s", "%s"]\npeers = ["%s", "%s", "%s"]\n' $A $B $A $B $C >sb.toml
"$SB" keygen --out k >/dev/null || broken keygen
for label in first second others; do "$SB" keygen --from k --role origin --label $label --out $label.key >/dev/null || broken keygen; done
[ "$CONTROL" = 1 ] && cp second.key a.key || cp first.key a.key
"$SB" origin --listen $A --store a --key a.key 2>a.log &
"$SB" origin --listen $B --store b --key others.key 2>b.log &
"$SB" witness --listen $C --store c --key others.key 2>c.log & WITNESS=$!
head -c 4M /dev/urandom >rc1.raw
await 20 "$SB" publish rc1.raw --format raw --name rc1 || broken publish
sleep 3; mv second.key a.key; sleep 5
"$SB" revoke second --force >revoke.log 2>&1 || broken revoke
sleep 8
await 15 "$SB" tag rc1 before || broken "a change with the witness"
kill $WITNESS; wait $WITNESS; sleep 6
timeout 30 "$SB" tag rc1 after >tag.log 2>&1 &&
  wrong "revoke said \"$(grep 'shut out' revoke.log)\", and 14 s later that origin's vote carried a change"
right "the origin counts as down"
