#!/usr/bin/env bash
# N1573: I11 (damaged downloads are refused): an OVA of the right length with 1 MiB of zeros in it, as a parallel download that lost a part
# leaves, is published as another disk with exit 0, although the OVA's own manifest (.mf, before the disk) gives the disk's SHA-256.
# The OVF specification has a reader verify it, and gzip's and zip's checksums are heeded. Cause: diskSearch.nextDisk
# (internal/image/source/members.go) skips the manifest unread, and openArchive hashes no member. CONTROL=1 leaves the OVA whole.
. "${LIB:?}/preamble.bash"
mkdir tree; head -c 12M /dev/urandom >tree/data; truncate -s 64M disk.raw; mkfs.ext4 -q -d tree disk.raw || exit 2
qemu-img convert -f raw -O vmdk disk.raw vm-disk1.vmdk || exit 2
echo '<?xml version="1.0"?><Envelope xmlns:ovf="urn:ovf"><References><File ovf:id="f" ovf:href="vm-disk1.vmdk"/></References></Envelope>' >vm.ovf
for f in vm.ovf vm-disk1.vmdk; do echo "SHA256($f)= $(sha256sum <$f | cut -d' ' -f1)"; done >vm.mf
tar --format=ustar -cf vm.ova vm.ovf vm.mf vm-disk1.vmdk || exit 2
[ "$CONTROL" = 1 ] || dd if=/dev/zero of=vm.ova bs=1M seek=6 count=1 conv=notrunc status=none
want=$("$SB" publish disk.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
"$SB" publish vm.ova --name rc1 --store s >out 2>log || { [ "$CONTROL" = 1 ] && exit 2; echo "refused: $(cat log)"; exit 0; }
[ "$(tail -n 1 out)" = "$want" ] || wrong "a disk that contradicts the OVA's manifest was published, with exit 0: $(grep 'a disk of' log | cut -d';' -f1)"
