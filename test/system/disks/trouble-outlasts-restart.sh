#!/usr/bin/env bash
# X123, docs/api.md: a disk's `trouble` says how the host has failed its guest.
# A guest's writes fail. After a restart of the node, the same disk of the same VM shows no trouble. The manual admits it.
# Cause: vm.trouble (internal/node/disks/describe.go) comes from counters in memory, which no record saves.
# CONTROL=1 leaves out the restart.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=16M pub rc1; node 1; uri=$("$SB" attach rc1 --vm vm --overlay-limit 4MiB 2>said) || broken attach
io "$uri" 'write -P 7 0 16M'; await 5 disk vm '.trouble[0]' || broken "no trouble"
[ "$CONTROL" = 1 ] || { stop 1; node 1; }
disk vm '.trouble[0]' >/dev/null || wrong "after a restart, a disk whose writes had failed has the trouble $(disk vm .trouble)"
right "the trouble is still shown"
