#!/usr/bin/env bash
# N1507: H13, R1 (the hook gives a clean disk at each start): after `virsh snapshot-create-as --disk-only`, a stop and a start, the guest
# boots a disk that never existed, with no warning: its writes from after the snapshot, without those from before it.
# Cause: libvirtHookCommand.Run (internal/cli/libvirt_hook.go) reads only <metadata>. It deletes and renews the disk although the
# domain's XML now has that socket as the backing store of a qcow2 file. CONTROL=1 takes no snapshot.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
domain web /run/vms/web.sock || exit 2
io 'write -P 0x55 0 64k' && io flush || exit 2
install -d -o libvirt-qemu snap
[ "$CONTROL" = 1 ] || virsh -q snapshot-create-as web s1 --disk-only --diskspec "vda,file=$W/snap/s1.qcow2" || exit 0
io 'write -P 0x66 1M 64k' && io flush && virsh -q destroy web || exit 2
virsh -q start web || { [ "$CONTROL" = 1 ] && exit 2; exit 0; } # A refusal is right.
io 'read -P 0x55 0 64k'; first=$?; io 'read -P 0x66 1M 64k'; second=$?
[ $first = $second ] || wrong "the domain started on a disk that has its last boot's second write, and not its first"
