#!/usr/bin/env bash
# X115, H13: `virsh save` and `managedsave` ended the disk of a domain of the libvirt hook, so its guest was lost.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
has() { io "read -P $1 0 64k"; }
put() { io "write -P $1 0 64k" && io flush || exit 2; }
domain web /run/vms/web.sock || exit 2
put 1; virsh -q managedsave web || exit 2
domain other /run/vms/web.sock && virsh -q destroy other || wrong "a saved domain keeps its socket's path from another"
virsh -q start web && has 1 || wrong "managedsave has lost the guest"

# As when the host shuts down, the node restarts, and /run is emptied.
put 2; virsh -q suspend web
virsh -q save web /run/first --running || exit 2
stop 1; rm -r /run/vms; node 1
touch /run/vms; virsh -q restore /run/first && exit 2
rm /run/vms
virsh -q restore /run/first && has 2 || wrong "a restart, or a failed restore, has lost the guest"

put 3; virsh -q save web /run/second || exit 2
virsh -q restore /run/first && wrong "an earlier save's memory runs on a later disk"
virsh -q restore /run/second && has 3 || wrong "a refused restore has lost the guest"
virsh -q destroy web || exit 2
[ "$(swarmboot vms --json | jq length)" = 0 ] || wrong "a restored domain's disk outlasts its stop"
virsh -q restore /run/second && wrong "saved memory runs without its disk"

virsh -q start web || exit 2
put 4; virsh -q managedsave web && virsh -q managedsave-remove web || exit 2
virsh -q start web && ! has 4 || wrong "a domain that boots anew has no clean disk"
