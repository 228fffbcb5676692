#!/usr/bin/env bash
# X129, docs/keys.md: after `revoke`, "every daemon refuses that label, for ever". The farm is restored from a backup that is older
# than the revocation, and its hosts are still off. The revoked key read an image. CONTROL=1 starts the host first.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role publisher --label leaked --out ci.key >/dev/null || broken keygen
sb keygen --from k --role node --label host --out host.key || broken keygen
farm $A; origin A; node 1 --key host.key; pub rc1 --key ci.key; digest=$(grep -E -m 1 -o '[0-9a-f]{64}' await.log); await 20 "$SB" run rc1 --data n1 -- true || broken job
await 20 "$SB" backup --store sA --out backup && await 20 "$SB" revoke leaked || broken "backup or revoke"
stop 1 A; rm -r sA; cp -a backup sA; origin A
knows() { "$SB" revoke --list | grep -q leaked; }
[ "$CONTROL" = 0 ] || { node 1 --key host.key; await 20 knows || broken "the host has not brought the revocation"; }
"$SB" export "rc1@$digest" out.raw --key ci.key >said 2>&1 && wrong "a revoked key read an image of the restored farm"
[ "$CONTROL" = 1 ] || node 1 --key host.key
await 20 knows || wrong "the host does not bring the revocation to a farm that is restored"
wait_for "$SB" forget --lost-history; await 20 gives rc1 rc1 || wrong "the farm does not go on: $(cat said)"
gives rc1 rc1 --key ci.key && wrong "the revoked key works once the loss is accepted"
right "the key is refused"
