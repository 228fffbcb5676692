#!/usr/bin/env bash
# docs/origins.md, "Restore every member from a backup", step by step: two origins and a witness are lost, and start again on other
# machines, one origin on a backup and the rest on nothing.
. "${LIB:?}/preamble.bash"
sb keygen --from k --role publisher --label ci --out ci.key || broken keygen
witnessed $A $B; origin A; origin B; pub good --tag latest; wait_for "$SB" images --check
wait_for "$SB" backup --store sA --out backup; pub bad --tag latest
SIG=KILL stop A B V; rm -r sA sB sV; cp -a backup sA
cat /proc/sys/kernel/random/uuid >boot && mount --bind boot /proc/sys/kernel/random/boot_id || broken "another boot"
witness; origin A; origin B
asks() { sb farm; grep -q "swarmboot replace" said; }
await 30 asks || wrong "farm does not ask for replace: $(cat said)"
gives latest good --key ci.key && wrong "the backup's tag is given"
await 30 "$SB" replace $A $B $V || wrong "replace: $(cat await.log)"
gives latest good --key ci.key && wrong "the backup's tag is given before the loss is accepted"
await 30 "$SB" forget --lost-history || wrong "forget: $(cat await.log)"
await 60 "$SB" images --check --key ci.key && gives latest good --key ci.key || wrong "the farm does not go on: $(cat await.log said)"
right "the farm is restored"
