#!/usr/bin/env bash
# X129, docs/keys.md: after `revoke`, "every daemon refuses that label, for ever". With B down, revoke exits 0 once A has saved it.
# A's disk is then replaced, which the farm should survive. The revoked key removes an image.
# Cause: revocations are outside the log, and one member's copy counts as success (internal/origin/revoke.go; revokeCommand.Run).
# CONTROL=1 has B up for the revocation.
. "${LIB:?}/preamble.bash"
sb keygen --from k --role publisher --label ci --out ci.key || broken keygen
farm $A $B; origin A; origin B; pub rc1 --key ci.key; pub rc2
[ "$CONTROL" = 1 ] || stop B
sb revoke ci || right "revoke exited $?: $(cat said)"
mv said answer; stop A B; rm -r sA; origin A; origin B; await 40 sb tag rc2 latest || broken "the farm"
sb rm rc1 --key ci.key && wrong "the key removed an image, after revoke had exited 0 with: $(tr '\n' ' ' <answer)"
right "the key is refused"
