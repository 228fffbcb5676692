#!/bin/bash
# N1657: G2, G10, G13: after `forget --lost-history` exits 0, the farm takes tags and changes again.
# A lone origin has once accepted a loss. When its log is deleted again, as the manual advises for a damaged one, `forget --lost-history` exits 0 and says
# that the farm goes on, but tags and changes are still refused, until the command is run once more.
# Cause: plant (origin/catalog/found.go) sets an empty History.Lost, so Origin.report does not log the host's receipt, and State.pardon counts from 0 to the
# very number of pardons that this receipt has. CONTROL=1 leaves out the earlier loss.
. "$(dirname "$0")/../lib/start-members.bash"
export SWARMBOOT_ORIGINS=$A; PEERS=none
lose() { stop A; rm sA/log.json sA/state.json; member origin A; sleep 3; await 10 "$SB" forget --lost-history || broken "accepting the loss: $(cat said)"; sleep 1; }
member origin A; node 1; pub rc1; sleep 2
[ "$CONTROL" = 1 ] || lose
pub rc2 --tag latest; lose
await 10 "$SB" tag rc2 latest || wrong "forget --lost-history exited 0, and 10 s later: $(cat said)"
right "the farm goes on"
