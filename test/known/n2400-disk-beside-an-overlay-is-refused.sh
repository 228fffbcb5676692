#!/bin/bash
# N2400: a sound raw disk web02, with no partition table, is refused as a part of a split file if an overlay web01 lies beside it.
# Cause: isWhole cannot read an overlay alone. CONTROL=1 makes web01 a whole image. Usage: $0 PATH_TO_SWARMBOOT.
PORT=29716
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/farm.bash"
seq 1 900000 | head -c 4M >data && head -c 1M data >web02 && truncate -s 4M base || broken files
backing=(-B base -F raw); [ "$CONTROL" = 0 ] || backing=()
qemu-img convert -f raw -O qcow2 "${backing[@]}" data web01 || broken qemu-img
"$SB" publish web02 --name rc1 --store s >said 2>&1 && right published
grep -q 'split file' said || broken "$(cat said)"
wrong "$(cat said)"
