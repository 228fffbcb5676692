#!/usr/bin/env bash
# N2169, promise 1: `virsh restore --bypass-cache` puts an earlier save's memory on a later disk.
# Cause: the hook looked for the file among libvirt's descriptors, and a child of libvirt's has it then.
# CONTROL=1 leaves that flag out.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
flags=(--bypass-cache); [ "$CONTROL" != 1 ] || flags=()
domain web /run/vms/web.sock && virsh -q save web "$PWD/first" && virsh -q restore "$PWD/first" || exit 2
io 'write -P 2 0 64k' && virsh -q save web "$PWD/second" || exit 2
# Like any real guest's, the file must be too large for libvirt's helper to read ahead to its end.
touch -r first stamp && truncate -s +16M first && touch -r stamp first || exit 2
virsh -q restore "${flags[@]}" "$PWD/first" && wrong "an earlier save's memory runs on a later disk"
virsh -q restore "${flags[@]}" "$PWD/second" && io 'read -P 2 0 64k' || wrong "the last save cannot be restored"
