#!/usr/bin/env bash
# N1542: Promises U1, U2 and T1: a backup that is not whole exits 75, and a removed image stays while a disk needs it.
# An origin returns, and has the whole log, but has yet to copy a removed image on which a disk stands. `backup` of it says "checked" and
# exits 0, where a live image would give 75. `verify` of that very backup exits 1, and a farm restored from it has lost the disk's image.
# Cause: Folder.checkWhole (internal/origin/offline/backup.go) ignores the second result of Catalog.Spared, and Catalog.Uses.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms

farm_with_witness $A $B
origin A; origin B; witness; node 1; pub rc1 --tag latest

stop B; head -c 32M /dev/urandom >rc2.raw; pub rc2 --min-origins 1
"$SB" attach rc2 --vm test --data n1 >last.log 2>&1 && await 10 "$SB" rm rc2 || broken "attach and rm"; wait_for reported test

# The link is slow, so that the copy takes a while, as that of a real image does.
[ "$CONTROL" = 1 ] || tc qdisc add dev lo root tbf rate 10mbit burst 256k latency 50ms || broken tc
origin B; await 20 test -e sB/removed/rc2 || broken "the origin has not caught up with the log"
[ "$CONTROL" != 1 ] || await 20 "$SB" images --check || broken "images --check"

"$SB" backup --store sB --out backup >said 2>&1 || right "backup exited $?: $(cat said)"
"$SB" verify --store backup --origins none >last.log 2>&1 || wrong "backup exited 0 ($(cat said)), but verify of it says: $(head -n 1 last.log)"
[ "$(du -sm backup/packs | cut -f1)" -ge 32 ] || wrong "backup exited 0 without the disk's image"
right "the backup is whole"
