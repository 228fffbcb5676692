#!/usr/bin/env bash
# N2627: I4 (publish reads the only disk in a Vagrant box, tar or zip): an export from Hyper-V, such as Packer's box, has the firmware's state beside
# its VHDX, in a .vmgs file of 4 MiB. That is a fixed VHD with a GPT of its own, so the box is refused as having two disks, even with --format vhdx.
# CONTROL=1 leaves the state file out.
. "${LIB:?}/preamble.bash"
truncate -s 32M disk.raw; printf 'label: gpt\n,\n' | sfdisk -q --no-tell-kernel disk.raw || broken sfdisk
head -c 3M /dev/urandom | dd of=disk.raw bs=1M seek=1 conv=notrunc iflag=fullblock status=none
want=$("$SB" publish disk.raw --name raw --store s 2>said) || broken publish

mkdir -p "box/Virtual Hard Disks" "box/Virtual Machines"; id=0A1B2C3D-0000-4000-8000-000000000001
qemu-img convert -f raw -O vhdx disk.raw "box/Virtual Hard Disks/vm.vhdx" || broken qemu-img
echo '{"provider": "hyperv"}' >box/metadata.json; for kind in vmcx VMRS; do head -c 48K /dev/urandom >"box/Virtual Machines/$id.$kind"; done
truncate -s 4M state.raw; printf 'label: gpt\n,\n' | sfdisk -q --no-tell-kernel state.raw || broken sfdisk
[ "$CONTROL" = 1 ] || qemu-img convert -f raw -O vpc -o subformat=fixed,force_size state.raw "box/Virtual Machines/$id.vmgs" || broken qemu-img
tar -C box -czf vm.box . || broken tar
[ "$("$SB" publish vm.box --name rc1 --store s 2>said)" = "$want" ] || wrong "the box was not published: $(cat said)"
right "the box's disk was published"
