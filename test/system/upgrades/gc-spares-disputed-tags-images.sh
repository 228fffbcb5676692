#!/usr/bin/env bash
# X194: Promises C12 and O18: gc keeps tagged images and each tag's last three, and the upgrade's steps are safe.
# Under 0.4.0 a tag is moved on each origin while the other hangs, so it is disputed, and gc spares both of its images. `images --check`
# passes in steps 2 and 6, and no log line says that the upgrade has deleted the tag. The next `gc --keep-last` removes both for good.
# Cause: the upgrade (internal/origin/catalog/upgrade.go) ends the tag with a deletion, and Tag.earlier (tag.go) spares nothing for a
# deleted tag. CONTROL=1 makes the same moves with both origins up.
. "${LIB:?}/preamble.bash"
SIZE=2M
release bd3661c

BIN=$OLD; rm k; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
farm $A $B
origin A; origin B; pub build-1 --tag stable; for n in 2 3 4 5; do pub build-$n; done
signal() { [ "$CONTROL" = 1 ] || kill "-$1" "${PID[$2]}"; }
move() { await 15 "$BIN" tag "$1" stable --min-origins 1 || broken "tag $1"; }
signal STOP B; sleep 1; move build-2
signal STOP A; signal CONT B; sleep 2; move build-3
signal CONT A; await 30 "$BIN" images --check || broken "step 2"
"$BIN" gc --keep-last 2 --dry-run >last.log 2>&1 && ! grep -q 'remove build-3' last.log || broken "gc before the upgrade"

BIN=$SB; stop A; origin A; stop B; origin B
await 20 "$SB" images --check || broken "step 6"
"$SB" gc --keep-last 2 >gc.log 2>&1 || broken gc
! grep -q 'removed build-[23]' gc.log || wrong "the tag was last moved to build-2 and build-3, and gc says: $(grep ^removed gc.log | xargs)"
right "gc has spared the tag's images"
