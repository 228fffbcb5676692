#!/usr/bin/env bash
# N2804, a limit of promise 7: a lone origin has had all its images by `publish --store`, and has never run for 2 s. It names rc2 to a host
# before it gives receipts, and goes back to a snapshot. The name is then given to other bytes. CONTROL=1 restores a `cp` instead.
# Stated limit.
# docs/promises.md states it under "A storage snapshot cannot be told from the original".
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A; PEERS=none
origin A; node 1; pub rc1 --store sA; wait_for grep -q rc1 n1/host.json
stop A; if [ "$CONTROL" = 1 ]; then cp -a sA backup; else snapshot sA backup; fi
origin A; pub rc2 --store sA; wait_for grep -q rc2 n1/host.json
stop A; rm -r sA; mv backup sA; origin A; wait_for hosts_up 1
sleep 4 # the time that the farm has to notice
head -c 1M /dev/urandom >other.raw; sb publish other.raw --format raw --name rc2 --store sA || right "the publish is refused: $(tail -n 1 said)"
gives rc2 other && wrong "no loss was reported, and the name rc2 was published again with other bytes"
right "the name keeps its bytes"
