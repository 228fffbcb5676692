#!/usr/bin/env bash
# N2321, H13: a saved domain cannot be restored while the config file's table for attach names other further disks than it has.
# CONTROL=1 leaves the file as it was.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
domain web /run/vms/web.sock && io 'write -P 2 0 64k' && virsh -q managedsave web || exit 2
[ "$CONTROL" = 1 ] || printf '[attach]\ndisk = ["scratch=blank:1GiB"]\n' >>/etc/swarmboot/swarmboot.toml
virsh -q start web && io 'read -P 2 0 64k' || wrong "the saved guest cannot be restored"
