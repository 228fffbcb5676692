#!/usr/bin/env bash
# X110, promise 5 and docs/hosts.md: a resumed disk becomes kept again if it is detached before any process has connected.
# A kept disk is resumed, no guest starts, and a commit of it fails since the name is taken. The clean-up's plain detach deletes it.
# Cause: Table.Changes (internal/node/disks/changes.go) notes a use, and vm.unclaimed (steps.go) takes any use for a guest's claim.
# CONTROL=1 leaves out the commit.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; pub taken; node 1
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && sb detach vm --keep && sb attach rc1 --vm vm --resume || broken "a resumed disk"
[ "$CONTROL" = 1 ] || ! sb commit vm --name taken || broken "the commit did not fail"
sb detach vm
disk vm .written >/dev/null || wrong "a plain detach deleted a kept disk that only a failed commit had touched since its resume"
right "the disk is still there"
