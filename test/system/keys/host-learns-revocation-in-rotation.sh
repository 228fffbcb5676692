#!/bin/bash
# N1601: K10: every daemon refuses a revoked label, and "if the command lists a host as `not confirmed`, run it again" (keys.md).
# A label is revoked with both farms' keys during step 1 of a rotation, before one host has its new key file. Once that host trusts the
# new farm, it still does not learn that farm's revocation, though it is checked in. Repeating `revoke` does not help.
# Cause: origin/originapi/revoke.go matchRevocations never tries a pair of sums twice, and a change of the host's trust leaves both sums as they were.
# CONTROL=1 gives the host its key first. Needs jq.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
set -u
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount "$0" "$@"
ip link set lo up || exit 2
export SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2
trap '{ kill -9 $(jobs -pr); wait; cd /; rm -rf "$W"; } 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .02; done; }
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_MONITOR=off SWARMBOOT_DATA=$W/n
echo 'origins = ["127.0.0.1:7400"]' >sb.toml
key() { local out=$1; shift; "$SB" keygen "$@" --out next.key >/dev/null && mv next.key "$out" || broken keygen; }
key old.key; key new.key; key both.key --from new.key --trust old.key
key origin.key --from old.key --role origin; key node.key --from old.key --role node; key ci.key --from old.key --role publisher --label ci
"$SB" origin --listen 127.0.0.1:7400 --store s --key origin.key 2>origin.log &
head -c 4M /dev/urandom >rc1.raw
await 15 "$SB" publish rc1.raw --format raw --name rc1 --key ci.key || broken publish
"$SB" node --listen 127.0.0.1:7405 --memory 256MiB --key node.key 2>node.log &
await 15 "$SB" run rc1 --confirmed -- true || broken node
key origin.key --from old.key --role origin --trust new.key
[ "$CONTROL" = 0 ] || key node.key --from old.key --role node --trust new.key
sleep 3
"$SB" revoke ci --key old.key >revoke.log 2>&1 # exits 75 until the other farm has revoked it too
"$SB" revoke ci --key both.key >revoke.log 2>&1 || broken revoke
key node.key --from old.key --role node --trust new.key
sleep 7
for i in 1 2 3; do
  "$SB" revoke ci --key both.key --json >result 2>revoke.log || broken revoke
  jq -e '.unconfirmed | length == 0' result >/dev/null && right "the host has the revocation"
done
wrong "after three repeats of revoke, the healthy host $(jq -r '.unconfirmed[0]' result) has learned $(grep -c 'a key is revoked' node.log) of the 2 revocations"
