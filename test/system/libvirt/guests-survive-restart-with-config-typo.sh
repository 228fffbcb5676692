#!/usr/bin/env bash
# N1502: H13, O14 (the hook acts only on domains that name an image; a refused setting stops no guest): with one mistyped key under [node]
# in the config file, a restart of libvirtd kills every running guest on the host, also those that do not use Swarmboot.
# libvirt kills a guest whose "reconnect" hook fails. Cause: Main (internal/cli/cli.go) loads the whole config file, and exits 2, before
# libvirtHookCommand.Run can see that it has nothing to do; packaging/libvirt-hook passes every operation on. CONTROL=1 spells the key right.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
domain web /run/vms/web.sock && domain unrelated || exit 2
key=cache-sise; [ "$CONTROL" = 1 ] && key=cache-size
echo "$key = \"50GiB\"" >>/etc/swarmboot/swarmboot.toml # The running node does not read it.
stop libvirtd; libvirtd 2>>libvirtd.log &
wait_for virsh version; sleep 4
states="web is $(virsh -q domstate web), and unrelated is $(virsh -q domstate unrelated)"
[ "$states" = "web is running, and unrelated is running" ] || wrong "after libvirtd's restart, $states: $(grep -m 1 -o 'reconnect begin.*' libvirtd.log)"
