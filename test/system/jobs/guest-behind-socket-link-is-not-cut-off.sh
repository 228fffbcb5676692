#!/usr/bin/env bash
# N1803, docs/api.md: `cut_off` is for a guest whose arguments do not show that it waits for the node.
# QEMU has the form that `attach --socket` prints, and outlasts a restart. Its disk gets `cut_off` for good, and --commit refuses it.
# Cause: the node looked for its own socket's name in the arguments, which have only the link.
# CONTROL=1 leaves --socket out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; mkfifo monitor
link=(--socket "$W/vm.sock"); [ "$CONTROL" != 1 ] || link=()
drive=$("$SB" attach rc1 --vm vm "${link[@]}" --format qemu) || broken attach
qemu-system-x86_64 -m 32 -display none -nodefaults -S -drive "$drive,id=d" -monitor stdio <monitor >guest.log 2>&1 & guest=$!
exec 3>monitor
write() { echo "qemu-io d \"write $1 4k\"" >&3; await 40 grep -q "at offset $1" guest.log || broken "the write at $1"; }
write 0; stop 1; node 1; write 4096; echo quit >&3; wait $guest
exits 0 run rc1 --vm vm --resume --commit rc2 -- true
right "the disk of a guest that waited is published"
