#!/usr/bin/env bash
# X109, promise 7: a change is lost only if every copy of it is rolled back. A farm is restored from a backup, and stops since a host
# shows that a change is missing. B's own newer store is then found, and B is started on it. The only log with that change is overwritten.
# Cause: Member.considerLogs (internal/origin/raftlog/member/wake.go) takes the log with the higher term, even one that lacks its changes.
# CONTROL=1 stops A first, as docs/origins.md says.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; node 1; pub rc1 --tag latest; pub rc2; sb backup --store sA --out backup || broken backup
sb tag rc2 latest && sb run latest -- true || broken tag; stop A B; mv sB newer; rm -r sA; cp -a backup sA; origin A; origin B
stopped() { ! sb run latest -- true && grep -q lost-history said; }; await 30 stopped || broken "the farm has not noticed the loss"
stop B; rm -r sB; mv newer sB
[ "$CONTROL" = 1 ] || { try_origin B; await 10 gives latest rc2 && right "the farm took the newer log"; }
stop A B; rm sA/log.json sA/state.json; origin A; origin B
await 20 gives latest rc2 || wrong "the newer store no longer has the move to rc2: $(tail -n 1 said)"
right "the newer log is intact"
