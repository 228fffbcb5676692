#!/usr/bin/env bash
# X142, I4: the only disk in a sound zip archive was refused if it was packed with LZMA. So was an OVA with a flat extent.
# Cause: readZip had no decoder for that, and an archive gave one file. CONTROL=1 uses bzip2 and a sparse VMDK.
. "${LIB:?}/preamble.bash"
method=LZMA form=Flat; [ "$CONTROL" = 1 ] && method=BZIP2 form=Sparse
python3 -c "import os, zipfile
with zipfile.ZipFile('disk.zip', 'w', zipfile.ZIP_$method) as z: z.writestr('disk.raw', os.urandom(1 << 20))" || broken zip
exits 0 publish disk.zip --name rc1 --store s
python3 -m zipfile -e disk.zip . && qemu-img convert -f raw -O vmdk -o subformat=monolithic$form disk.raw vm.vmdk && tar cf vm.ova ./*.vmdk || broken ova
for same in vm.ova disk.raw; do exits 0 publish $same --name rc1 --store s; done
right published
