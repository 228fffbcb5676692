#!/usr/bin/env bash
# X110, promise 5 and docs/hosts.md: a clean-up step can always call a plain detach, which leaves a kept disk alone.
# A kept disk is resumed. QEMU opens it, rejects a mistyped device and exits, so no guest has run. A plain detach deletes the disk.
# Cause: vm.unclaimed (internal/node/disks/steps.go) takes any connection for a guest's claim.
# CONTROL=1 mistypes an option that QEMU rejects before it opens the disk.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; command -v qemu-system-x86_64 >/dev/null || broken "no QEMU"
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && sb detach vm --keep || broken "a kept disk"
drive=$("$SB" attach rc1 --vm vm --resume --format qemu 2>said) || broken resume
typo="-device virtio-nett"; [ "$CONTROL" = 1 ] && typo=-devise
timeout 20 qemu-system-x86_64 -m 64 -display none -drive "$drive" $typo 2>said; [ $? = 1 ] || broken "QEMU did not fail"
sb detach vm
disk vm .written >/dev/null || wrong "a plain detach deleted a kept disk, although no guest had run on it since its resume"
right "the disk is still there"
