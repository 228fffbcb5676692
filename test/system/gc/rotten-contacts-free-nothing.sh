#!/usr/bin/env bash
# N701, promise 6: a host keeps a disk through B while A is down, and is switched off. B dies, and the operator goes on with A alone.
# Taking B out of `peers` must not be enough for that, and after `forget --force`, gc must not free the disk's removed image.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; slow=(--read-patience 3s --background-rate 64KiB)
SIZE=16M pub rc1; stop A; node 1 "${slow[@]}"
"$SB" attach rc1 --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; stop 1 B; rm -r sB
farm $A; origin A; exits 75 rm rc1; exits 0 forget $B --force; exits 0 forget --lost-history
await 10 "$SB" rm rc1 || broken rm
"$SB" gc || broken gc; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"
