#!/usr/bin/env bash
# N1612: I4 (publish reads VMDK, OVA and Vagrant boxes): a sound stream-optimized VMDK with its tables and footer at the end, which is how
# VMware's and VirtualBox's exports write the disk of an OVA or box, is refused as "damaged or truncated". qemu-img reads it well.
# Cause: describeVMDK and passSparseExtent (internal/image/source/vmdk.go) wrap every extent in a descriptor of their own, and QEMU
# then seeks the footer by the descriptor's length, not the extent's. CONTROL=1 uses qemu-img's layout, which has no footer.
. "${LIB:?}/preamble.bash"
mkdir tree; head -c 3M /dev/urandom >tree/data; truncate -s 64M disk.raw; mkfs.ext4 -q -d tree disk.raw || exit 2
if [ "$CONTROL" = 1 ]; then qemu-img convert -O vmdk -o subformat=streamOptimized disk.raw disk.vmdk; else python3 - <<'E'
import struct, zlib
raw = open('disk.raw', 'rb').read(); out = open('disk.vmdk', 'wb'); sectors = len(raw) // 512
def put(b): at = out.tell() // 512; out.write(b + bytes(-len(b) % 512)); return at
def header(gd): return struct.pack('<4sIIQQQQIQQQB4sH', b'KDMV', 3, 0x30001, sectors, 128, 1, 1, 512, 0, gd, 128, 0, b'\n \r\n', 1)
def marked(kind, b): put(struct.pack('<QII', -(-len(b) // 512), 0, kind)); return put(b)
put(header(2**64 - 1))  # "the grain directory is at the end"
put(b'# Disk DescriptorFile\nversion=1\nCID=12345678\nparentCID=ffffffff\ncreateType="streamOptimized"\n\nRDONLY %d SPARSE "disk.vmdk"\n' % sectors)
out.seek(65536); directory = []
for first in range(0, len(raw), 512 << 16):
    table = [0] * 512
    for i in range(512):
        at = first + (i << 16); grain = raw[at:at + 65536]
        if grain.strip(b'\0'): z = zlib.compress(grain, 1); table[i] = put(struct.pack('<QI', at // 512, len(z)) + z)
    directory.append(marked(1, struct.pack('<512I', *table)) if any(table) else 0)
marked(3, header(marked(2, struct.pack('<%dI' % len(directory), *directory)))); put(bytes(512)); out.close()
E
fi
qemu-img compare -q -f raw -F vmdk disk.raw disk.vmdk && qemu-img check -q disk.vmdk || exit 2
echo '<?xml version="1.0"?><Envelope/>' >box.ovf; echo '{"provider":"virtualbox"}' >metadata.json
tar cf vm.ova box.ovf disk.vmdk && tar czf vm.box metadata.json box.ovf disk.vmdk || exit 2
want=$("$SB" publish disk.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
code=0
for f in disk.vmdk vm.ova vm.box; do
  [ "$("$SB" publish $f --name "n-$f" --store s 2>log | tail -n 1)" = "$want" ] || { echo "WRONG: the sound $f was not published: $(tail -n 1 log)"; code=1; }
done
exit $code
