#!/bin/bash
# N1548: G2, C7: `forget` needs a majority, and a change that exits 0 is made.
# One origin is down, and the other has just been replaced, so it has no log yet. `forget` of a dead host exits 0 with "no origin knows" it,
# where it should exit 75. The host is still in the log, and gc goes on sparing its images.
# Cause: Origin.who and Origin.forget (origin/forget.go) answer from a catalogue that nothing has confirmed, and Client.Forget takes an empty
# answer for success. CONTROL=1 restarts that origin on its own disk.
. "$(dirname "$0")/../lib/start-members.bash"
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B
member origin A; member origin B; pub rc1; pub rc2; node 1
await 10 "$SB" attach rc1 --data n1 --vm vm || broken attach; sleep 1; SIG=KILL stop 1; sleep 1
stop A B; [ "$CONTROL" = 1 ] || rm -r sB; member origin B
"$SB" forget 127.0.1.1:7401 --force >forgot 2>&1 || right "the forget is refused: $(cat forgot)"
member origin A; await 20 "$SB" rm rc1 && await 20 "$SB" gc --grace 0 || broken "gc: $(cat said)"
grep -q 127.0.1.1 said && wrong "forget exited 0 ($(cat forgot)), but gc says: $(grep -m1 127.0.1.1 said)"
right "the host is forgotten"
