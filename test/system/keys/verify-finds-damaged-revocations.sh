#!/usr/bin/env bash
# N1602: Promises C15, U2 and K10: `verify` checks a store or a backup, and exits 1 if damage remains; a revoked key is refused for ever.
# One byte of a backup's keys.json rots. `verify --store BACKUP --origins none` says "0 damaged" and exits 0. The origin that is restored
# from it sets the file aside, `farm` says ok, and a key that was revoked before the backup can remove images again (until a host that
# knows of the revocation checks in). Cause: Folder.Check (internal/origin/offline/beside.go) does not read keys.json, as checkWhole does.
. "${LIB:?}/preamble.bash"
SIZE=2M

"$SB" keygen --from k --role publisher --label leaked --out leaked.key >/dev/null 2>&1 || broken keygen
name_origins $A; origin A; pub rc1 --key leaked.key
await 10 "$SB" revoke leaked || broken revoke
"$SB" backup --store sA --out backup >last.log 2>&1 || broken backup

[ "$CONTROL" = 1 ] || printf '#' | dd of=backup/keys.json bs=1 seek=70 conv=notrunc status=none
"$SB" verify --store backup --origins none >said 2>&1 || { grep -q keys.json said || broken "verify: $(cat said)"; right "verify reports the damage: $(cat said)"; }

stop A; rm -r sA; cp -a backup sA; origin A
await 20 "$SB" forget --lost-history || wrong "verify exited 0, and the origin does not go on from that backup"
! "$SB" rm rc1 --key leaked.key >last.log 2>&1 || wrong "verify exited 0 ($(cat said)), and after the restore the revoked key has $(cat last.log)"
grep -q revoked last.log || broken "rm: $(cat last.log)"
right "the key is still revoked"
