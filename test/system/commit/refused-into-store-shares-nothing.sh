#!/usr/bin/env bash
# N2140, promises 3 and 7: a commit that exits 1 has shared nothing. `commit --store` takes a name that the farm has given away
# while the store's origin was paused. It exits 1, and every key can then read the guest's writes as NAME.conflict-DIGEST.
# CONTROL=1 leaves the pause out.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; node 1; pub base
uri=$("$SB" attach base --vm job --data n1) && qemu-io -f raw -c 'write -P 7 0 64k' "$uri" >/dev/null || broken "the guest's write"
if [ "$CONTROL" = 1 ]; then
  pub result; await 30 "$SB" images --check || broken "the check"
else
  kill -STOP "${PID[A]}"; pub result --to $B --min-origins 1
fi
"$SB" commit job --data n1 --name result --store sA >commit.log 2>&1 & commit=$!
await 30 test -e sA/images/result.json || broken "the commit wrote no record"
kill -CONT "${PID[A]}"; wait $commit; code=$?
[ $code = 1 ] || broken "the commit exited $code"
await 30 "$SB" gc && await 30 "$SB" images --check && "$SB" images >images || broken "the origins do not come into step"
grep -q conflict images && wrong "the commit exited 1, and the farm has $(grep -o 'result.conflict-[0-9a-f]*' images)"
right "the refused commit has shared nothing"
