#!/usr/bin/env bash
# N2604, promise 1: a snapshot's file of memory looks like a save of the same run, but the guest went on writing after it.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
is_refused() {
  virsh -q restore "$W/$1" 2>said && wrong "the memory of a snapshot ($1) runs on a later disk"
  grep -q "$2" said || broken "it failed for another reason"
}
domain web /run/vms/web.sock || exit 2
snapshot_memory unrecorded --no-metadata
io 'write -P 1 0 64k' && snapshot_memory recorded && io 'write -P 2 0 64k' && virsh -q save web "$W/last" || exit 2
is_refused unrecorded 'does not match the Swarmboot disk'
cp recorded copy; is_refused copy 'has the memory of the snapshot'
mv recorded moved; is_refused moved 'may have the memory of the snapshot'
mv moved recorded
virsh -q restore "$W/last" && io 'read -P 2 0 64k' || wrong "a save after a snapshot cannot be restored"
