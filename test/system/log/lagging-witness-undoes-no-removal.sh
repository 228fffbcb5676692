#!/usr/bin/env bash
# N2530, promise 7: a name is removed while the witness is off. One origin then starts with a damaged log, and takes the witness's.
# While the other origin was off, it gave that name out, with a warning. CONTROL=1 leaves the witness running.
# Cause: the origin deleted the tombstones that its new log lacked, before any majority had confirmed that log.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub kept; pub gone; await 30 "$SB" images --check || broken check
[ "$CONTROL" = 1 ] || stop V
await 30 "$SB" rm gone && await 30 test -e sA/removed/gone || broken rm
stop A B; [ "$CONTROL" = 0 ] || stop V
rm sA/log.json; witnessed $A $B; origin A; await 30 test -e sA/log.json || broken "taking the witness's log"
refuses() {
  await 30 "$SB" export kept --stale-ok "kept$1.out" --origins $A || wrong "a live name is refused"
  await 30 "$SB" attach kept --stale-ok --vm "kept$1" --data "n$1" || wrong "a live name does not attach"
  timeout 2 "$SB" attach gone --stale-ok --vm gone --data "n$1" >said 2>&1 && wrong "the removed name attaches: $(cat said)"
  [ -e sA/removed/gone ] || wrong "the tombstone is lost"
}
node 1; refuses 1
SIG=KILL stop A; origin A; node 2; refuses 2
origin B; await 30 "$SB" images --check || wrong "the check fails: $("$SB" images --check 2>&1)"
exits 1 export gone gone.out
right "the name stays removed"
