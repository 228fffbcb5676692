#!/usr/bin/env bash
# X129: the farm is restored from a backup that is older than a revocation, and no host that has the revocation is up. The revoked
# publisher's key accepted the loss itself, and removed an image. CONTROL=1 revokes the key again first, as the manual says.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role publisher --label leaked --out ci.key >/dev/null || broken keygen
farm $A; origin A; pub rc1 --key ci.key
await 20 "$SB" backup --store sA --out backup && await 20 "$SB" revoke leaked || broken "backup or revoke"
stop A; rm -r sA; cp -a backup sA; origin A
[ "$CONTROL" = 0 ] || await 20 "$SB" revoke leaked --force || broken revoke
settled() { "$SB" "$@" --key ci.key; [ $? != 75 ]; }
await 20 settled forget --lost-history || broken "the farm does not answer"
"$SB" rm rc1 --key ci.key >said 2>&1
await 20 "$SB" forget --lost-history || wrong "the farm's own key cannot accept the loss"
await 20 "$SB" export rc1 out.raw || wrong "a revoked key removed an image of the restored farm: $(cat said)"
right "the key is refused"
