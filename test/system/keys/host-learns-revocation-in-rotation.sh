#!/usr/bin/env bash
# N1601: K10: every daemon refuses a revoked label, and "if the command lists a host as `not confirmed`, run it again" (keys.md).
# A label is revoked with both farms' keys during step 1 of a rotation, before one host has its new key file. Once that host trusts the
# new farm, it still does not learn that farm's revocation, though it is checked in. Repeating `revoke` does not help.
# Cause: origin/originapi/revoke.go matchRevocations never tries a pair of sums twice, and a change of the host's trust leaves both sums as they were.
# CONTROL=1 gives the host its key first.
. "${LIB:?}/preamble.bash"
name_origins $A; unset SWARMBOOT_KEY
key() { local out=$1; shift; "$SB" keygen "$@" --out next.key >/dev/null && mv next.key "$out" || broken keygen; }
key old.key; key new.key; key both.key --from new.key --trust old.key
key origin.key --from old.key --role origin; key node.key --from old.key --role node; key ci.key --from old.key --role publisher --label ci
origin A --key origin.key; pub rc1 --key ci.key
MEMORY=256MiB node 1 --key node.key
await 15 "$SB" run rc1 --confirmed -- true || broken node
key origin.key --from old.key --role origin --trust new.key
[ "$CONTROL" = 0 ] || key node.key --from old.key --role node --trust new.key
sleep 3 # a daemon reads its key file again once a second has passed
"$SB" revoke ci --key old.key >revoke.log 2>&1 # exits 75 until the other farm has revoked it too
"$SB" revoke ci --key both.key >revoke.log 2>&1 || broken revoke
key node.key --from old.key --role node --trust new.key
sleep 7 # the time that the host has to learn it
for i in 1 2 3; do
  "$SB" revoke ci --key both.key --json >result 2>revoke.log || broken revoke
  jq -e '.unconfirmed | length == 0' result >/dev/null && right "the host has the revocation"
done
wrong "after three repeats of revoke, the healthy host $(jq -r '.unconfirmed[0]' result) has learned $(grep -c 'a key is revoked' n1.log) of the 2 revocations"
