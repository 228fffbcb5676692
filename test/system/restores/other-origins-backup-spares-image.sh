#!/usr/bin/env bash
# N1461: Promise 6 (gc takes no data from under a VM; after a restore it waits for the operator's word). Only origin B is backed up. A new host keeps a disk, and goes off.
# Both stores are lost. A starts on the backup, and B on an empty folder. `images --check` passes, gc waits for nobody, and frees the kept disk's image.
# Cause: the backup has a contact only for A, which is now the origin itself, so no loss is noticed.
# CONTROL=1 restores the backup at B, and starts A empty.
. "${LIB:?}/preamble.bash"
farm "$A" "$B"; origin A; origin B; node 1; pub a; await 20 "$SB" images --check || broken "the first check"
kill -STOP "${PID[B]}"; snapshot sB backup || broken snapshot; kill -CONT "${PID[B]}" # or a file that B renames would fail the copy
node 2; uri=$("$SB" attach a --vm v --data n2) && qemu-io -f raw -c "write -q -P 7 0 4k" "$uri" && "$SB" detach v --keep --data n2 &>/dev/null || broken "keeping a disk"
stop 2 A B; rm -r sA sB
if [ "$CONTROL" = 1 ]; then cp -a backup sB; else cp -a backup sA; fi
origin A; origin B; await 30 "$SB" images --check || broken "the check after the restore"
await 20 "$SB" rm a || broken rm
sleep 2; "$SB" gc || broken gc
stop 1; rm -r n2/cache; node 2 --read-patience 3s; qemu-io -f raw -c "write -q -P 7 0 4k" a.raw
same a.raw "$("$SB" detach v --keep --data n2 2>/dev/null)" || wrong "gc freed the image of a kept disk"
right "the kept disk is whole"
