#!/usr/bin/env bash
# N2800, promise 7: a store is copied, a key is revoked, and the copy is written back over the store's files. The log had not changed
# meanwhile, so it passed for the original, and the revoked key read an image. CONTROL=1 moves a tag before the restore.
. "${LIB:?}/preamble.bash"
sb keygen --from k --role publisher --label leaked --out ci.key || broken keygen
farm $A; origin A; pub rc1 --tag latest --key ci.key; wait_for grep -qrs leaked sA/keys.json
copy_is_current() { rm -rf copy && cp -a sA copy && sleep 1 && cmp {sA,copy}/log.json; } # longer than the origin takes to log its news
wait_for copy_is_current; wait_for "$SB" revoke leaked
[ "$CONTROL" = 0 ] || wait_for "$SB" tag rc1 other
stop A; cp -a copy/. sA; origin A
decided() { gives latest rc1 --key ci.key && wrong "a revoked key read an image of the restored farm" >&3; grep -q -- --lost-history said; }
await 30 decided 3>&1 || wrong "the farm does not say that it is restored: $(cat said)"
right "the key is refused"
