#!/bin/bash
# N2253, H13: a domain stops while the config file has a typo. Its disk stays after the repair, and holds back `drain`.
# CONTROL=1 leaves the typo out.
# shellcheck source=test/system/lib/libvirt.bash
. "$(dirname "$0")/../lib/libvirt.bash"
config=/etc/swarmboot/swarmboot.toml
gone() { [ "$(swarmboot vms --json | jq length)" = 0 ]; }
domain web /run/vms/web.sock && cp $config sound.toml || exit 2
[ "$CONTROL" = 1 ] || echo 'typo = 1' >>$config
virsh -q destroy web && cp sound.toml $config || exit 2
(await gone) || wrong "the disk has outlasted its domain"
