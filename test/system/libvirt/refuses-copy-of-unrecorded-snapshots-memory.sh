#!/usr/bin/env bash
# N2770, promise 1: a copy of a snapshot's file of memory is restored in place of a later save of the same run, if libvirt has no record of the snapshot.
# Cause: libvirt calls no hook for a snapshot, and its file has the same stamp as the save's. CONTROL=1 lets libvirt keep its record.
# Open bug.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
flags=(--no-metadata); [ "$CONTROL" != 1 ] || flags=()
domain web /run/vms/web.sock && virsh -q snapshot-create-as web s --memspec "file=$W/memory" --diskspec vda,snapshot=no "${flags[@]}" >/dev/null || exit 2
io 'write -P 2 0 64k' && virsh -q save web "$W/last" && cp memory copy || exit 2
virsh -q restore "$W/copy" && io 'read -P 2 0 64k' && wrong "a snapshot's memory runs on a later disk"
right "the snapshot's memory is refused"
