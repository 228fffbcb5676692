#!/usr/bin/env bash
# X123, docs/api.md: only "a resume or a restart of the node" clears a disk's trouble. Keeping the disk clears it too.
# So the disk of a job that failed for its failed writes, and was kept for inspection, never shows that in `vms`.
# Cause: Table.adopt (internal/node/disks/steps.go) opens a kept disk anew, with new counters.
# CONTROL=1 leaves the disk attached.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=16M pub rc1; node 1
if [ "$CONTROL" = 1 ]; then io "$("$SB" attach rc1 --vm vm --overlay-limit 4MiB 2>said)" 'write -P 7 0 16M'
else sb run rc1 --vm vm --overlay-limit 4MiB --keep-on-failure -- qemu-io -f raw -c 'write -P 7 0 16M' '{uri}'; fi
grep -q 'write failed' said && disk vm .id >/dev/null || broken "no failed write"
await 5 disk vm '.trouble[0]' || wrong "the kept disk, whose writes had failed, has the trouble $(disk vm .trouble)"
right "the trouble is shown"
