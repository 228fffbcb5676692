#!/usr/bin/env bash
# N1657: G2, G10, G13: after `forget --lost-history` exits 0, the farm takes tags and changes again.
# A lone origin has once accepted a loss. When its log is deleted again, as the manual advises for a damaged one, `forget --lost-history` exits 0 and says
# that the farm goes on, but tags and changes are still refused, until the command is run once more.
# Cause: plant (origin/catalog/found.go) sets an empty History.Lost, so Origin.report does not log the host's receipt, and State.pardon counts from 0 to the
# very number of pardons that this receipt has. CONTROL=1 leaves out the earlier loss.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A; PEERS=none
lose() { stop A; rm sA/log.json sA/state.json; origin A; wait_for hosts_up 1; await 10 sb forget --lost-history || broken "accepting the loss: $(cat said)"; sleep 1; }
origin A; node 1; pub rc1; wait_for grep -q rc1 n1/host.json
[ "$CONTROL" = 1 ] || lose
pub rc2 --tag latest; lose
await 10 sb tag rc2 latest || wrong "forget --lost-history exited 0, and 10 s later: $(cat said)"
right "the farm goes on"
