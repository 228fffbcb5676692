#!/usr/bin/env bash
# X129: the farm is restored from a copy that `backup` made before a revocation, and no host brings that back. The revoked key must
# change nothing before the operator has been told which revocations to repeat. CONTROL=1 takes the backup after the revocation.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role publisher --label ci --out ci.key >/dev/null || broken keygen
farm $A; origin A; pub rc1 --key ci.key; pub rc2
[ "$CONTROL" = 0 ] || await 20 "$SB" revoke ci || broken revoke
await 20 "$SB" backup --store sA --out backup && await 20 "$SB" revoke ci || broken "backup or revoke"
taken=$(jq -r '.body.taken[:19]' backup/backup.json)
stop A; rm -r sA; cp -a backup sA; origin A
"$SB" rm rc1 --key ci.key >said 2>&1 && wrong "a revoked key removed an image of the restored farm"
exits 75 publish rc1.raw --format raw --name rc3 --store sA
await 20 "$SB" revoke ci --force || wrong "the key cannot be revoked again before the loss is accepted"
accept() { "$SB" forget --lost-history >said 2>&1; }
await 20 accept || broken forget
grep -q "revoked after its backup of $taken" said || wrong "it does not say which revocations may be lost: $(cat said)"
SIG=KILL stop A; origin A
await 20 "$SB" rm rc1 || wrong "a restart has undone forget --lost-history"
right "the key has changed nothing"
