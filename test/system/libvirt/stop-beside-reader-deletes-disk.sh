#!/usr/bin/env bash
# N2173, H13: a domain stops while another process reads its disk. The disk then stays for good, and holds back `drain`.
# CONTROL=1 leaves that process out.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
gone() { [ "$(swarmboot vms --json | jq length)" = 0 ]; }
domain web /run/vms/web.sock || exit 2
exec 3>/dev/null
if [ "$CONTROL" != 1 ]; then
  exec 3> >(qemu-io -r -f raw 'nbd+unix:///?socket=/run/vms/web.sock' >onlooker.log)
  echo 'read 0 4k' >&3; wait_for grep -q 'read 4096' onlooker.log
fi
virsh -q destroy web || exit 2
[ "$CONTROL" = 1 ] || ! gone || wrong "the disk was deleted under its reader"
exec 3>&-
await 20 gone || wrong "the disk has outlasted its domain and its reader"
