#!/usr/bin/env bash
# N2168, H13: a kept disk stops its domain from starting. If the domain was saved, it starts, and its next stop deletes the kept disk.
# CONTROL=1 stops the domain in place of saving it.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
domain web /run/vms/web.sock && io 'write 0 64k' || exit 2
if [ "$CONTROL" = 1 ]; then virsh -q destroy web; swarmboot attach rc1 --vm libvirt-web; else virsh -q managedsave web; fi || exit 2
swarmboot detach libvirt-web --keep || exit 2
virsh -q start web && io 'write 0 64k' && virsh -q destroy web
swarmboot detach libvirt-web --keep || wrong "the kept disk has been deleted"
