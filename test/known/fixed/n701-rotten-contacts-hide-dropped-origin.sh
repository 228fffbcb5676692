#!/bin/bash
# P6 ("If the only origin that knew a host is lost, gc waits for your word"), what is left of N620 and N627: a byte of A's contacts.json rots
# unnoticed. Later a host keeps a disk through B while A is down, and is switched off. B dies, and the operator goes on alone as origins.md says.
# gc frees the disk's removed image at once. Cause: readContacts makes up for a damaged file only with the addresses now in --peers, so one
# that has left them is never missed. CONTROL=1 leaves the rot out. Needs qemu-img.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27420
. "$(dirname "$0")/../farm.bash"
farm $A $B; origin A; origin B; export SWARMBOOT_DATA=$W/n1; slow=(--read-patience 3s --background-rate 64KiB)
SIZE=16M pub rc1; sleep 4
[ $CONTROL = 1 ] || printf X | dd of=sA/contacts.json bs=1 seek=70 conv=notrunc status=none
sleep 2; stop A; node 1 "${slow[@]}"
"$SB" attach rc1 --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; stop 1 B; rm -r sB
farm $A; origin A
await 10 "$SB" rm rc1 || broken rm
"$SB" gc || broken gc; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"
