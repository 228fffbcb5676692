#!/usr/bin/env bash
# N1840: the program has been upgraded, and the node of 0.5.0 still runs. `run --file` exits 2, since the node does not understand the request.
# Cause: the attach has the new field "file", and a node refuses unknown fields. CONTROL=1 upgrades the node too.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
release 88dce62a; [ "$CONTROL" = 0 ] || OLD=$SB
BIN=$OLD node 1
exits 0 run rc1 --data n1 --file fs.raw -- cmp fs.raw rc1.raw
right "the job read its file"
