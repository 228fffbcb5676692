#!/usr/bin/env bash
# X70: a later part of a split file is published as a raw disk, if its name tells nothing and the first part is elsewhere.
# Cause: its bytes may be those of a sound disk of data. CONTROL=1 keeps the first part beside it.
# Stated limit.
# docs/promises.md states it under "Give publish a finished file, or its checksum".
. "${LIB:?}/preamble.bash"
seq 1 400000 | gzip | split -b 256K && [ -s xab ] || broken split
[ "$CONTROL" = 1 ] || rm xaa
exits 1 publish xab --name rc1 --store s
grep -q 'split file' said || broken "$(cat said)"
right refused
