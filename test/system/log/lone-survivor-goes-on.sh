#!/usr/bin/env bash
# N1617: G9, O8: retiring an origin works as listed, and a lone origin needs no set-up.
# One of two origins is retired with `forget --force`, and a script at once restarts the other with no peers. From then on every publish and gc exits 75
# with "needs every origin, and does not name" the very origin that it names. `forget` of that address is impossible, and restarts do not help.
# Cause: forgetMember (origin/forget.go) returns before Origin.report has replaced the survivor's addressed row by a lone one. The next run removes that
# row only if a member's call reaches it at that address, and with no peers none does. CONTROL=1 waits 2 s before the restart.
. "${LIB:?}/preamble.bash"
SIZE=1M
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B
origin A; origin B; pub rc1; await 15 sb images --check || broken check
for round in 1 2 3; do # the survivor has a quarter of a second at most
  stop B; "$SB" forget $B --force >said 2>&1 || broken "forget: $(cat said)"; [ "$CONTROL" = 1 ] && sleep 2
  stop A; PEERS=none origin A
  await 10 sb gc --origins $A || { stop A; PEERS=none origin A; await 10 sb gc --origins $A; } || wrong "gc --origins $A says: $(cat said)"
  origin B; await 20 sb images --check || broken "growing again: $(cat said)"
done
right "the survivor works alone"
