#!/usr/bin/env bash
# N2184: `revoke --list` lists the revoked labels. An origin returns on a backup while its peer is down. The list lacked a confirmed
# revocation, and the command exited 0 with no warning, where `images` and `tags` exit 75. CONTROL=1 leaves the peer up.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc1; await 30 "$SB" backup --store sB --out backup || broken backup
await 30 "$SB" revoke leaked --force || broken revoke
stop B; [ "$CONTROL" = 1 ] || stop A
rm -r sB; mv backup sB; origin B
"$SB" revoke --list >said 2>&1 && ! grep -q leaked said && wrong "revoke --list exits 0 without the revoked label"
[ "$CONTROL" = 1 ] || { exits 75 revoke --list; origin A; }
lists() { "$SB" revoke --list >said && grep -qx leaked said; }
await 30 lists || wrong "with both origins up, the list is: $(cat said)"
right "the list is whole, or says that it may not be"
