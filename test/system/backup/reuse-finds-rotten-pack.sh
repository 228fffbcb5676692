#!/usr/bin/env bash
# X197: Promises U1 and U2: `backup` checks the copy, and one that is not whole exits 75.
# Four bytes of yesterday's backup rot. Today's `backup --reuse` of a sound store links that pack, says "checked", and exits 0.
# Cause: Backup.addPack (internal/image/store/backup.go) links the pack's check record too, so ScrubDue skips it for three days.
# CONTROL=1 leaves out the rot.
. "${LIB:?}/preamble.bash"
SIZE=2M

name_origins $A; origin A; pub rc1
"$SB" backup --store sA --out monday &>last.log || broken backup
pack=monday/packs/$(ls -S monday/packs | head -n 1); touch -r "$pack" stamp # rot changes no time
[ "$CONTROL" = 1 ] || { printf XXXX | dd of="$pack" bs=1 seek=500000 conv=notrunc status=none; touch -r stamp "$pack"; }
"$SB" backup --store sA --out tuesday --reuse monday &>said || right "the backup has failed: $(cat said)"
"$SB" verify --store tuesday --origins none &>verify.log || wrong "$(cat said), but $(head -n 1 verify.log)"
right "the backup is whole"
