#!/usr/bin/env bash
# N1844, promise 6: an OVA's description says that its disk holds only changes to a parent. Unless that is in UTF-8, the changes are published as a disk.
# Cause: appliance.readDescription (internal/image/source/appliance.go) ignored the decoder's refusal. CONTROL=1 uses UTF-8.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
qemu-img convert -f raw -O vmdk -o subformat=streamOptimized rc1.raw vm.vmdk || broken convert
for encoding in UTF-16 ISO-8859-1; do
  [ "$CONTROL" = 0 ] || encoding=UTF-8
  iconv -f UTF-8 -t $encoding >vm.ovf <<<"<?xml version='1.0' encoding='$encoding'?><Envelope xmlns:ovf='urn:ovf'>
    <DiskSection><Info>Disques créés</Info><Disk ovf:parentRef='base'/></DiskSection></Envelope>" || broken iconv
  tar cf vm.ova vm.ovf vm.vmdk || broken tar
  exits 1 publish vm.ova --name rc2; grep -q "changes to a parent" said || broken "$(cat said)"
done
right refused
