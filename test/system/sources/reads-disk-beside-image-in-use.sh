#!/usr/bin/env bash
# N2400: a sound raw disk web02, with no partition table, is refused as a part of a split file if an image web01 beside it is in use.
# Cause: isWhole cannot trust a file that is open for writing. CONTROL=1 leaves web01 closed.
# Open bug.
. "${LIB:?}/preamble.bash"
seq 1 900000 | head -c 4M >data && head -c 1M data >web02 || broken files
qemu-img convert -f raw -O qcow2 data web01 || broken qemu-img
[ "$CONTROL" = 1 ] || exec 3>>web01
"$SB" publish web02 --name rc1 --store s >said 2>&1 && right published
grep -q 'split file' said || broken "$(cat said)"
wrong "$(cat said)"
