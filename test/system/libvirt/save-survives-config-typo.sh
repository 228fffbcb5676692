#!/usr/bin/env bash
# N2170, H13: a domain is saved while the config file has a typo. The save succeeds, and after the repair the hook refuses the restore for good.
# Cause: the hook finds the data folder, where it notes the save, only through a config file that is sound throughout.
# CONTROL=1 leaves the typo out.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
config=/etc/swarmboot/swarmboot.toml
domain web /run/vms/web.sock && io 'write -P 2 0 64k' && cp $config sound.toml || exit 2
[ "$CONTROL" = 1 ] || echo 'typo = 1' >>$config
virsh -q managedsave web && cp sound.toml $config || exit 2
virsh -q start web && io 'read -P 2 0 64k' || wrong "the saved guest is lost"
