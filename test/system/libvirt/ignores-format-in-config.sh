#!/usr/bin/env bash
# N2165, H13: with `format = "vhost-user"` in the config file, the hook links a domain's NBD path to the other socket, and the start hangs.
# CONTROL=1 leaves that setting out.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
[ "$CONTROL" = 1 ] || printf '[attach]\nformat = "vhost-user"\n' >>/etc/swarmboot/swarmboot.toml
domain web /run/vms/web.sock & start=$!
wait_for test -S /run/vms/web.sock
[[ $(readlink /run/vms/web.sock) == *.sock ]] || wrong "the domain's path leads to the socket of vhost-user-blk"
wait $start || exit 2
