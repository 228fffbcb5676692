#!/usr/bin/env bash
# X103, promise 7: every member is restored from a copy that `backup` made, and no host that heard of the later rollback calls.
# The old tag must not be confirmed, even after a restart in which only the members that were emptied still have the log.
# CONTROL=1 leaves the other members their disks.
. "${LIB:?}/preamble.bash"
all() { witnessed $A $B; origin A; origin B; }
awake() { "$SB" tags --origins "$1" >said 2>&1 || grep -q lost-history said; }
refuses() {
  await 30 awake $A && await 30 awake $B || broken "$1: $(cat said)"
  "$SB" export latest "$1.raw" >said 2>&1 && cmp -s bad.raw "$1.raw" && wrong "the tag was rolled back to good, and after the $1 export wrote bad"
}
all; pub good; pub bad --tag latest; await 30 "$SB" backup --store sA --out backup || broken backup
await 30 "$SB" tag good latest || broken tag
stop A B V; rm -r sA; cp -a backup sA; [ "$CONTROL" = 1 ] || rm -r sB sV
all; refuses restore
await 30 grep -q '"serial":[1-9]' sB/log.json && await 30 grep -q '"serial":[1-9]' sV/log.json || broken "saving the log"
stop A B V; rm sA/log.json sA/state.json
all; refuses restart
await 30 "$SB" forget --lost-history || broken forget
await 30 "$SB" tag good latest && await 30 "$SB" images --check || wrong "the farm does not go on once the loss is accepted"
right "the old tag is not given"
