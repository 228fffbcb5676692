#!/usr/bin/env bash
# N1763: revoke exits 0 only once the revocation outlasts the loss of one member's disk. It counted the member that it shuts out.
# Cause: checkDurable (internal/origin/originapi/revoke.go) counted every member that answered. CONTROL=1 leaves the witness up.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role origin --label leaked --out leaked.key >/dev/null || broken keygen
witnessed $A $B; origin A; origin B --key leaked.key; pub rc1
[ "$CONTROL" = 1 ] || stop V
if ! "$SB" revoke leaked --force >said 2>&1; then
  grep -q 'lost with one disk' said || broken "$(cat said)"
  [ "$CONTROL" = 1 ] || witnessed $A $B
  await 30 "$SB" revoke leaked --force || wrong "revoke fails with all members up"
fi
stop "${!PID[@]}"; rm -r sA; witnessed $A $B
exits 75 revoke --list --origins "$V" # it prints what the witness alone has
grep -qx leaked said || wrong "revoke exited 0, and with one disk lost, only the member that it shut out knows of it"
right "the witness has the revocation"
