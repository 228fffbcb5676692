#!/usr/bin/env bash
# N1822: Promise: gc never frees an image under a disk. After a restore, a host keeps a disk on an image that the lost history had freed, and is
# switched off. The farm then goes on from a disk from before the restore, and a plain gc freed that image at once.
# Cause: the old log replaced the farm's record of its hosts too.
# CONTROL=1 leaves the host up.
. "${LIB:?}/preamble.bash"
must() { await 30 "$SB" "$@" || broken "$*"; }
farm $A $B; origin A; origin B; pub other; pub base; stop A; snapshot sA backup; origin A
must rm base; must gc --grace 0; must images --check
stop A B; mv sB old; rm -r sA; cp -a backup sA; origin A; origin B; node 1; must images --check
disk=$("$SB" attach base --vm job) || broken attach
for target in "$disk" base.raw; do qemu-io -f raw -c 'write -P 7 0 64k' "$target" >/dev/null || broken write; done
must detach job --keep
[ "$CONTROL" = 1 ] || stop 1
must gc; stop A B; rm -r sB; mv old sB; origin A; origin B; must images --check
"$SB" images | grep -q '^base ' && broken "the farm did not go on from the old disk"
must gc
[ "$CONTROL" = 0 ] || stop 1
rm -r n1/cache; node 1
disk=$("$SB" detach job --keep 2>said) && same "$disk" base.raw || wrong "the kept disk has lost its image: $(cat said)"
right "the kept disk is whole"
