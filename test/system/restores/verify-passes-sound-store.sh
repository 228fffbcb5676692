#!/usr/bin/env bash
# X203: Promises C15 and U4: `verify` exits 1 if damage remains in the store, and says what to do.
# After a restore, a host has a disk on an image that is newer than the backup. `verify` of the sound store exits 1, calls that image removed,
# and points to `gc --dry-run`, which names no host. `farm` and `vms` do not show that the disk has lost its image.
# Cause: Folder.Check (internal/origin/offline/beside.go) needs every digest that a host uses, and Store.Verify takes one with no record
# for a removed image. N3210: the origin took what the host had of that image, and so `verify` and `backup` found a damaged one.
# CONTROL=1 detaches the disk before the restore.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms

name_origins $A; origin A; node 1; pub rc1; "$SB" backup --store sA --out backup &>last.log || broken backup
pub rc2; "$SB" attach rc2 --vm v --data n1 &>last.log || broken attach
wait_for reported v
[ "$CONTROL" != 1 ] || { sb detach v --data n1; wait_for not reported v; }
stop A; rm -r sA; cp -a backup sA; origin A; wait_for hosts_up 1
await 15 "$SB" forget --lost-history && await 10 "$SB" gc && "$SB" gc --dry-run &>gc.log || broken "the restore"
stranded() { "$SB" farm 2>&1 | grep -q 'image that the farm has lost'; }
[ "$CONTROL" = 1 ] || wait_for stranded # so the origin has looked for the image
exits 0 backup --store sA --out second
"$SB" verify --store sA &>said || grep -q 7405 gc.log || wrong "gc --dry-run names no host, and verify says: $(tail -n 1 said)"
right "verify passes, or gc names the host"
