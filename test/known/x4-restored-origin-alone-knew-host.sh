#!/bin/bash
# C10 (known bug X4): a new host reaches only origin B, while A is down, and keeps a disk. Then the host is off, B is restored from a backup
# that has every name, and gc frees the disk's removed image. Cause: only B's disk knew of the host, and the restore looks like a restart
# (journal/bugs/X4-lost-origin-knew-a-host.md).
# CONTROL=1 lets A see the host once, before the image is published. Needs qemu-img.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26460
. "$(dirname "$0")/farm.bash"
farm $A $B; origin A; origin B; pub rc0; export SWARMBOOT_DATA=$W/n1; slow=(--read-patience 3s --background-rate 64KiB)
[ $CONTROL = 1 ] && { node 1; sleep 2; stop 1; sleep 1; }
SIZE=16M pub rc1; stop A B; cp -a sB backup; origin B; node 1 "${slow[@]}"
"$SB" attach rc1 --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; stop 1 B
rm -r sB; mv backup sB; origin A; origin B; await 10 "$SB" rm rc1 || broken rm
"$SB" gc >gc.log 2>&1; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"
