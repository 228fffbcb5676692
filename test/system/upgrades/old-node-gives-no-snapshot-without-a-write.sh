#!/usr/bin/env bash
# N3735: a node of 0.6.0 does not say which disk was written, so no snapshot has a further disk there. CONTROL=1 has today's node.
. "${LIB:?}/preamble.bash"
release 7247799c
[ "$CONTROL" = 0 ] || OLD=$SB
farm $A; origin A; BIN=$OLD node 1
truncate -s 4M rc1.raw; printf 'no boot sector' | dd of=rc1.raw conv=notrunc status=none; pub rc1
# shellcheck disable=SC2016 # the command's own shell expands it
sb snapshot rc1 --name snap --disk d=blank:4MiB --ready 'qemu-io -f raw -c "write 0 4k" "$SWARMBOOT_URI_D"' -- \
  qemu-system-x86_64 -nodefaults -display none -drive '{drive}' -drive '{drive:d}' && wrong "the snapshot was published without the write"
grep -q "nothing is published.*written" said || broken "it failed for another cause"
right "nothing is published"
