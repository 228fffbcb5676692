#!/usr/bin/env bash
# N1653: G2, G4, C14: a change that exits 0 is made, also with one member away, and after `forget` gc spares nothing for a dead host.
# A host dies while one origin is paused. `forget --force` of it exits 0, and says that gc no longer spares any image for it. When the origin
# resumes, the host is back in the log although it never spoke again, and gc spares its images for ever.
# Cause: State.forgetHosts (origin/catalog/hosts.go) deletes the row and leaves no trace, so when the resumed origin proposes the end of the old
# check-in (Catalog.News), State.hear takes that old statement for a new host. CONTROL=1 pauses nothing.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B,$V
origin A; origin B; witness; pub rc1; pub rc2; node 1
await 10 sb attach rc1 --data n1 --vm vm || broken attach; wait_for reported vm
[ "$CONTROL" = 1 ] || kill -STOP "${PID[B]}"; SIG=KILL stop 1; sleep 3
await 15 sb forget 127.0.0.1:7405 --force && grep -q 'forgot host' said || right "the forget is refused: $(cat said)"
kill -CONT "${PID[B]}"; sleep 5 # a time in which the host must not come back
await 15 sb rm rc1 && await 15 sb gc --grace 0 || broken "gc: $(cat said)"
grep -q :7405 said && wrong "the host was forgotten and is still dead, but gc says: $(grep -m1 :7405 said)"
right "the host stays forgotten"
