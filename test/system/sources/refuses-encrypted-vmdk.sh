#!/usr/bin/env bash
# N1574: I11 (encrypted images are refused): a VMDK whose descriptor says that it is encrypted (encryptionKeys, as vSphere writes it) is
# published with exit 0, so guests get the ciphertext and the name is spent. The only remark is that it has no partition table.
# Cause: describeVMDK (internal/image/source/vmdk.go) reads only the extents and the parent. CONTROL=1 has a plain descriptor and disk.
. "${LIB:?}/preamble.bash"
truncate -s 16M plain.raw; mkfs.ext4 -q plain.raw || exit 2
printf '# Disk DescriptorFile\nversion=1\nCID=12345678\nparentCID=ffffffff\ncreateType="vmfs"\n' >vm.vmdk
if [ "$CONTROL" = 1 ]; then cp plain.raw vm-flat.vmdk; else
  openssl enc -aes-128-ctr -K 000102030405060708090a0b0c0d0e0f -iv 00000000000000000000000000000001 -in plain.raw -out vm-flat.vmdk || exit 2
  printf 'keyID="a/b"\nencryptionKeys="vmware:key/list/(pair/(fqid/a/b/c,HMAC%%2dSHA%%2d256,AAAA))"\nddb.iofilters = "vmwarevmcrypt"\n' >>vm.vmdk
fi
printf '\nRW 32768 VMFS "vm-flat.vmdk"\n' >>vm.vmdk
want=$("$SB" publish plain.raw --name raw --store s 2>/dev/null | tail -n 1); [ -n "$want" ] || exit 2
"$SB" publish vm.vmdk --follow-backing --name rc1 --store s >out 2>log || { [ "$CONTROL" = 1 ] && exit 2; echo "refused: $(cat log)"; exit 0; }
[ "$(tail -n 1 out)" = "$want" ] || wrong "an encrypted VMDK's ciphertext was published, with exit 0: $(head -n 1 log)"
