#!/usr/bin/env bash
# N2300: after a restore's loss is accepted, a host calls a restored image removed, and exits 1.
# CONTROL=1 leaves out the removal.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; node 1; pub x
"$SB" backup --store sA --out copy >/dev/null 2>&1 || broken backup
if [ "$CONTROL" != 1 ]; then
  "$SB" rm x >/dev/null 2>&1 || broken rm
  await 20 grep -q '"removed"' n1/host.json || broken "the host has not heard of the removal"
fi
stop A; rm -rf sA; cp -a copy sA; origin A
await 20 hosts_up 1 || broken "the host has not returned"
await 20 "$SB" forget --lost-history || broken forget
await 20 grep -Eq '"pardons": ?1' n1/host.json || broken "the host has not heard that the loss is accepted"
exits 0 attach x --vm v --data n1
right "the restored image attaches"
