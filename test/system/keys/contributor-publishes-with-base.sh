#!/usr/bin/env bash
# N1744: Promises K2, K3 and I15: a contributor reads and adds images under its prefix, and --base stands in for a backing file.
# With a contributor's key, `publish --base pr-0` exits 1 and says that the key may not read pr-0, which it has just exported.
# Cause: Client.Piece (internal/origin/originapi/lease.go) uses /pieces, which routes.go opens only to origins and publishers.
# CONTROL=1 uses a publisher's key.
. "${LIB:?}/preamble.bash"
SIZE=2M

name_origins $A; origin A; pub pr-0
role=(contributor --prefix pr-); [ "$CONTROL" = 1 ] && role=(publisher)
"$SB" keygen --from k --role "${role[@]}" --out pr.key &>last.log && "$SB" export pr-0 copy.raw --key pr.key &>last.log || broken export
qemu-img create -q -f qcow2 -b copy.raw -F raw change.qcow2 && qemu-io -c 'write -P 7 4k 4k' change.qcow2 >last.log || broken qemu-img
"$SB" publish change.qcow2 --base pr-0 --name pr-1 --key pr.key &>said || wrong "exit $?: $(cat said)"
right "the overlay is published"
