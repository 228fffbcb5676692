#!/usr/bin/env bash
# N1762: no attempt at a backup destroys an earlier one until it has a better copy. A killed attempt has the packs and no records,
# and the next deleted it, although the store had lost a pack since.
# Cause: checkHasImagesOf (internal/origin/offline/attempts.go) went by the earlier attempt's records. CONTROL=1 loses no pack.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; stop A
packs=(sA/packs/*.pack); pack=${packs[0]#sA/}; cp "sA/$pack" pack
exec 8<sA/packs; flock 8 # as a gc does, so that the backup waits before it copies the records
"$SB" backup --store sA --out b 8<&- & PID[backup]=$!
await 20 cmp pack "b.incomplete/$pack" || broken "the first attempt"
SIG=KILL stop backup; exec 8<&-
[ "$CONTROL" = 1 ] || rm "sA/$pack"
"$SB" backup --store sA --out b >said 2>&1
for copy in b*/"$pack"; do cmp -s pack "$copy" && right "$copy is left"; done
wrong "the last copy of a pack is gone: $(cat said)"
