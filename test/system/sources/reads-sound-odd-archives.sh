#!/usr/bin/env bash
# N1845: `publish` refuses sound archives that 0.5.0 took: one with a link to its own folder, and an OVA whose manifest is padded, in lower case or in UTF-16.
# Cause: diskSearch.rival knew no folders, and appliance.readManifest only one spelling (internal/image/source). CONTROL=1 leaves those out.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
{ mkdir v1 && cp rc1.raw v1 && qemu-img convert -f raw -O vmdk rc1.raw vm.vmdk; } || broken files
[ "$CONTROL" = 1 ] || ln -s v1 v-latest
tar cf linked.tar v1 v-* 2>/dev/null; exits 0 publish linked.tar --name rc1
for respell in 'dd bs=512 conv=sync status=none' 'tr A-Z a-z' 'iconv -t UTF-16'; do
  [ "$CONTROL" = 0 ] || respell='cat'
  echo "SHA256(vm.vmdk)= $(sha256sum <vm.vmdk | cut -c -64)" | $respell >vm.mf
  tar cf vm.ova vm.mf vm.vmdk; exits 0 publish vm.ova --name rc1
done
right "all have the disk"
