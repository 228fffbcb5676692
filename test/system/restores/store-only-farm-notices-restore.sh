#!/usr/bin/env bash
# N1546: G10, C1, U4: if every copy of a change is lost, the farm refuses changes once a host that heard of it calls. A name means one digest for good.
# A lone origin gets its images by `publish --store`, and is restored from a backup. A host that has heard of the lost rc2 is checked in. Nothing notices:
# rc2 is published again with other bytes, and that host attaches them under the old name, as confirmed.
# Cause: State.decide (origin/catalog/history.go) gives a lone farm no ID and no History.Last for a store's proposals, so hosts get no receipt.
# CONTROL=1 publishes the first image through the origin, which gives the farm its ID.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A; PEERS=none
origin A; node 1; [ "$CONTROL" = 1 ] && pub rc1 || pub rc1 --store sA; wait_for grep -q rc1 n1/host.json
stop A; snapshot sA backup; origin A # a copy by `backup` would give the restore away
pub rc2 --store sA; await 10 grep -q rc2 n1/host.json || broken "the host has not heard of rc2"
await 10 jq -e '.body.receipt.number >= 2' n1/host.json # an origin that has just started names an image before it gives receipts
stop A; rm -r sA; cp -a backup sA; origin A; wait_for hosts_up 1
sleep 4 # the time that the farm has to notice
head -c 1M /dev/urandom >other.raw; "$SB" publish other.raw --format raw --name rc2 --store sA >said 2>&1 || right "the publish is refused: $(tail -n 1 said)"
uri=$("$SB" attach rc2 --confirmed --data n1 --vm vm 2>said) && timeout 30 qemu-img compare -q -f raw -F raw other.raw "$uri" &&
  wrong "no loss was reported, the name rc2 was published again with other bytes, and attach --confirmed gives those"
right "the name keeps its bytes"
