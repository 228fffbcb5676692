#!/usr/bin/env bash
# N2570, promise 6: a pair is restored from a snapshot of when one origin was alone, which is older than a host that is off.
# That host's image is published again and removed, and gc freed it at once. CONTROL=1 runs `forget --lost-history` after the restore.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; stop A; snapshot sA snapshot
farm $A $B; origin A; origin B; await 30 "$SB" images --check || broken "growing"
node 1; pub rc2
await 20 "$SB" attach rc2 --vm v --data n1 && "$SB" detach v --keep --data n1 >/dev/null || broken "the disk"
stop 1 A B; rm -r sA sB; cp -a snapshot sA; origin A; origin B; await 30 "$SB" images --check || broken "the restore"
[ "$CONTROL" = 0 ] || await 20 "$SB" forget --lost-history || broken "accepting the loss"
pub rc2; await 20 "$SB" rm rc2 && await 20 "$SB" gc || broken "rm or gc"
node 1 --read-patience 10s
resume() { "$SB" attach rc2 --vm v --resume --data n1 >uri 2>refusal; }
await 20 resume && same "$(cat uri)" rc2.raw || wrong "the disk has lost its image: $(cat refusal)"
right "the host's disk is whole"
