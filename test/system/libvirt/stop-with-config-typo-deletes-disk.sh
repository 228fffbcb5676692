#!/usr/bin/env bash
# N2253, H13: a domain stops while the config file has a typo. Its disk stays after the repair, and holds back `drain`.
# CONTROL=1 leaves the typo out.
. "${LIB:?}/preamble.bash"
. "$LIB/libvirt.bash"
config=/etc/swarmboot/swarmboot.toml
gone() { [ "$(swarmboot vms --json | jq length)" = 0 ]; }
domain web /run/vms/web.sock && cp $config sound.toml || exit 2
[ "$CONTROL" = 1 ] || echo 'typo = 1' >>$config
virsh -q destroy web && cp sound.toml $config || exit 2
await 20 gone || wrong "the disk has outlasted its domain"
