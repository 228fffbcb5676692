#!/usr/bin/env bash
# N1570: I11, I5 (a differencing image is refused): the VMDK of a VirtualBox snapshot or linked clone is published with exit 0 and no warning,
# with zeros for all of its parent's data, also under --follow-backing. The name is spent. VirtualBox leaves parentCID at ffffffff,
# writes no parentFileNameHint, and names the parent only in ddb.uuid.parent. Cause: describeVMDK (internal/image/source/vmdk.go)
# looks only at the first two. CONTROL=1 publishes a whole disk, whose ddb.uuid.parent is all zeros.
. "${LIB:?}/preamble.bash"
mkdir tree; head -c 6M /dev/urandom >tree/data; truncate -s 64M disk.raw; echo , | sfdisk -q disk.raw && mkfs.ext4 -q -E offset=1048576 -d tree disk.raw 63M || exit 2
if [ "$CONTROL" = 1 ]; then parent=00000000-0000-0000-0000-000000000000; cp disk.raw held.raw
else parent=7d1f3c52-9a40-4b6e-8c11-2f5a6e0b9d37; head -c 2M disk.raw >held.raw; truncate -s 64M held.raw; fi # The guest has rewritten its first 2 MiB.
qemu-img convert -f raw -O vmdk held.raw snapshot.vmdk && python3 - $parent <<'E' || exit 2
import sys
with open('snapshot.vmdk', 'r+b') as f:
    f.seek(512); f.seek(512 + f.read(10240).index(0)); none = '00000000-0000-0000-0000-000000000000'
    f.write(f'ddb.uuid.image="0c9e8a14-5b72-4d03-a6f8-91d4e7c2b5a0"\nddb.uuid.parent="{sys.argv[1]}"\nddb.uuid.modification="{none}"\nddb.uuid.parentmodification="{none}"\n'.encode())
E
want=$("$SB" publish disk.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
"$SB" publish snapshot.vmdk --name rc1 --store s >out 2>log || { [ "$CONTROL" = 1 ] && exit 2; echo "refused: $(cat log)"; exit 0; }
[ "$(tail -n 1 out)" = "$want" ] || wrong "a snapshot's changes were published as a whole disk, with exit 0: $(cut -d';' -f1 log)"
