#!/bin/bash
# N1653: G2, G4, C14: a change that exits 0 is made, also with one member away, and after `forget` gc spares nothing for a dead host.
# A host dies while one origin is paused. `forget --force` of it exits 0, and says that gc no longer spares any image for it. When the origin
# resumes, the host is back in the log although it never spoke again, and gc spares its images for ever.
# Cause: State.forgetHosts (origin/catalog/hosts.go) deletes the row and leaves no trace, so when the resumed origin proposes the end of the old
# check-in (Catalog.News), State.hear takes that old statement for a new host. CONTROL=1 pauses nothing.
. "$(dirname "$0")/../lib/start-members.bash"
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B,$V
member origin A; member origin B; member witness V; pub rc1; pub rc2; node 1
await 10 "$SB" attach rc1 --data n1 --vm vm || broken attach; sleep 1
[ "$CONTROL" = 1 ] || kill -STOP "${PID[B]}"; SIG=KILL stop 1; sleep 3
await 15 "$SB" forget 127.0.1.1:7401 --force && grep -q 'forgot host' said || right "the forget is refused: $(cat said)"
kill -CONT "${PID[B]}"; sleep 5
await 15 "$SB" rm rc1 && await 15 "$SB" gc --grace 0 || broken "gc: $(cat said)"
grep -q 127.0.1.1 said && wrong "the host was forgotten and is still dead, but gc says: $(grep -m1 127.0.1.1 said)"
right "the host stays forgotten"
