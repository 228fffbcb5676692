#!/usr/bin/env bash
# N2485: a host that ran 0.5.0 when a restore's loss was accepted still calls a restored image removed after its upgrade.
# CONTROL=1 upgrades the host before the restore.
. "${LIB:?}/preamble.bash"
release 88dce62a
farm "$A"; origin A; BIN=$OLD node 1; pub gone; pub x
await 20 "$SB" rm gone && await 20 "$SB" backup --store sA --out copy && await 20 "$SB" rm x || broken "rm or backup"
has_heard() { tr -d ' \t\n' <n1/host.json | grep -F '"removed":["gone","x"]'; }
await 20 has_heard || broken "the host has not heard of the removal"
[ "$CONTROL" = 0 ] || { stop 1; node 1; }
stop A; rm -rf sA; cp -a copy sA; origin A
await 20 "$SB" forget --lost-history || broken forget
await 30 grep -Eq '"pardons": ?[1-9]' n1/host.json || broken "the host has not heard that the loss is accepted"
stop 1; node 1
settled() { "$SB" attach "$1" --vm "$1" --data n1 >said 2>&1; code=$?; [ $code != 75 ]; }
await 30 settled x; [ $code = 0 ] || wrong "the restored image is refused: $(cat said)"
await 30 settled gone; [ $code = 1 ] || wrong "an image that is still removed exits $code: $(cat said)"
right "the restored image attaches, and the removed one does not"
