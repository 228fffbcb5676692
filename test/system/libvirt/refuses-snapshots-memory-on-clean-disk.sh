#!/usr/bin/env bash
# X201, H13: a revert to a libvirt snapshot put the guest's old memory on a new disk, which after a tag's move has another image.
# libvirt 9.0 can revert to such a snapshot only if the Swarmboot disk is read-only.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
qemu-img create -q -f qcow2 data.qcow2 8M && chmod 666 data.qcow2 || exit 2
DISK_XML='<readonly/>' DEVICES_XML="<disk type='file'><driver type='qcow2'/><source file='$W/data.qcow2'/><target dev='vdb'/></disk>" \
  domain web /run/vms/web.sock || exit 2
virsh -q snapshot-create-as web s1 && virsh -q destroy web || exit 2
virsh -q snapshot-revert web s1 2>said && wrong "the snapshot's memory runs on a new disk"
grep 'but not its Swarmboot disk' said || { cat said; exit 2; }
virsh -q start web || wrong "the domain does not boot anew"
