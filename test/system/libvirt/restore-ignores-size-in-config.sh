#!/usr/bin/env bash
# N2252, H13: a saved domain cannot be restored while the config file has another `size` or `overlay-limit` than its disk.
# CONTROL=1 leaves the file as it was.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
config=/etc/swarmboot/swarmboot.toml
sed -i '1i size = "32MiB"' $config
domain web /run/vms/web.sock && io 'write -P 2 20M 64k' && virsh -q managedsave web || exit 2
[ "$CONTROL" = 1 ] || sed -i -e '1s/32/16/' -e '1i overlay-limit = "1GiB"' $config
virsh -q start web && io 'read -P 2 20M 64k' || wrong "the saved guest cannot be restored"
