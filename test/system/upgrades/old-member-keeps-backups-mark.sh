#!/usr/bin/env bash
# N2241, promise 7: a farm is restored from a copy by `backup` while its witness still runs 0.6.0. The emptied witness must not take the log
# without its mark and then vouch for it, or the old tag would be confirmed. CONTROL=1 upgrades the witness before the restore.
. "${LIB:?}/preamble.bash"
release 7247799c
all() { SB=$OLD witnessed $A $B; origin A; origin B; }
awake() { "$SB" tags --origins "$1" >said 2>&1 || grep -q lost-history said; }
has_log() { grep -q '"serial":[1-9]' sV/log.json; }
witness_settled() { has_log || "$SB" farm 2>&1 | grep -q "$V runs an older release"; }
all; pub good; pub bad --tag latest; await 30 "$SB" backup --store sA --out backup || broken backup
stop A; rm -r sA; cp -a backup sA; origin A
await 30 "$SB" tag good latest && await 30 "$SB" images --check || wrong "one restored member does not catch up: $("$SB" tags 2>&1)"
stop A B V; rm -r sA sB sV; cp -a backup sA; [ "$CONTROL" = 0 ] || OLD=$SB
all; await 30 witness_settled || wrong "farm does not name the cure: $("$SB" farm 2>&1)"
stop V; witnessed $A $B; await 30 has_log || wrong "the upgraded witness gets no log"
await 30 awake $A && await 30 awake $B || broken "$(cat said)"
"$SB" tags >said 2>&1 && wrong "the tag was rolled back to good, and the farm confirms: $(cat said)"
await 30 "$SB" forget --lost-history && await 30 "$SB" images --check || wrong "the farm does not go on once the loss is accepted"
right "the old tag is not confirmed"
