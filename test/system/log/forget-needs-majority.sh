#!/usr/bin/env bash
# N1548: G2, C7: `forget` needs a majority, and a change that exits 0 is made.
# One origin is down, and the other has just been replaced, so it has no log yet. `forget` of a dead host exits 0 with "no origin knows" it,
# where it should exit 75. The host is still in the log, and gc goes on sparing its images.
# Cause: Origin.who and Origin.forget (origin/forget.go) answer from a catalogue that nothing has confirmed, and Client.Forget takes an empty
# answer for success. CONTROL=1 restarts that origin on its own disk.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B
origin A; origin B; pub rc1; pub rc2; node 1
await 10 sb attach rc1 --data n1 --vm vm || broken attach; wait_for reported vm; SIG=KILL stop 1; sleep 1
stop A B; [ "$CONTROL" = 1 ] || rm -r sB; origin B
"$SB" forget 127.0.0.1:7405 --force >forgot 2>&1 || right "the forget is refused: $(cat forgot)"
origin A; await 20 sb rm rc1 && await 20 sb gc --grace 0 || broken "gc: $(cat said)"
grep -q :7405 said && wrong "forget exited 0 ($(cat forgot)), but gc says: $(grep -m1 :7405 said)"
right "the host is forgotten"
