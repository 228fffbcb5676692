#!/usr/bin/env bash
# N1543: Promise U2: a copy that is not whole stays as `.incomplete`, and the command exits 75, after which the runbook says to run it again.
# A lone origin's disk is failing, so `backup` saves every image but one, and exits 75. The disk dies, and the origin starts on a new one.
# The repeat deletes that folder's contents first, and then fails because the store is empty. The last copy of the other images is gone.
# Cause: claimEmpty (internal/origin/offline/backup.go) empties the earlier attempt before anything shows that the new one is better.
. "${LIB:?}/preamble.bash"
SIZE=2M

name_origins $A; origin A; pub rc1; pub rc2; pub rc3 --tag latest; mkdir backups
printf '########' | dd of="sA/packs/$(ls sA/packs | head -n 1)" bs=1 seek=5000 conv=notrunc status=none
"$SB" backup --store sA --out backups/today >last.log 2>&1; [ $? = 75 ] || broken "the first backup did not exit 75"
saved() { du -sk backups | cut -f1; }
[ "$(saved)" -ge 4096 ] || broken "the first backup has not saved rc2 and rc3"

if [ "$CONTROL" != 1 ]; then SIG=KILL stop A; rm -r sA; origin A; fi
"$SB" backup --store sA --out backups/today >said 2>&1
[ "$(saved)" -ge 4096 ] || wrong "the repeat has deleted the only copy of rc2 and rc3, and says: $(cat said)"
right "the copy is still there"
