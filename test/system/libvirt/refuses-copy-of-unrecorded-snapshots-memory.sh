#!/usr/bin/env bash
# N2770, promise 1: a copy of a snapshot's file of memory was restored in place of a later save of the same run, if libvirt had no record of the snapshot.
# Cause: libvirt calls no hook for a snapshot, and its file has the same stamp as the save's. CONTROL=1 lets libvirt keep its record.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
flags=(--no-metadata); [ "$CONTROL" != 1 ] || flags=()
domain web /run/vms/web.sock || exit 2
snapshot_memory memory "${flags[@]}"
io 'write -P 2 0 64k' && virsh -q save web "$W/last" && cp memory copy && cp -p memory dated && ln memory linked || exit 2
for file in copy dated linked; do
  virsh -q restore "$W/$file" 2>said && wrong "a snapshot's memory ($file) runs on a later disk"
  grep -q 'does not match the Swarmboot disk' said || broken "it failed for another reason"
done
cp -p last fetched && virsh -q restore "$W/fetched" && io 'read -P 2 0 64k' || wrong "a copy of the last save, with its time, cannot be restored"
right "the snapshot's memory is refused"
