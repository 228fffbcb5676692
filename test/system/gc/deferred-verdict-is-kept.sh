#!/usr/bin/env bash
# N812: P6 ("If the only origin that knew a host is lost, gc waits for your word"): N621's faults, after which B has everything and runs at its address. A then loses
# its disk before any command has met the origins, and is replaced. gc frees the kept disk's removed image. 0c65b7f passes, so e6407e2 caused it.
# Cause: the verdict on a suspect waits for a command, and until then it is only in A's contacts.json. B watched A's end, so it adds no row.
# CONTROL=1 runs `images --check` before A's loss.
. "${LIB:?}/preamble.bash"
slow=(--read-patience 3s --background-rate 64KiB)
farm $A $B; origin A; origin B; SIZE=16M pub rc1; sleep 2; stop A; node 1 "${slow[@]}"
"$SB" attach rc1 --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; stop 1 B; rm -r sB
origin A; sleep 2; B=$D origin B; await 20 test -e sB/images/rc1.json || broken copy; stop B; origin B; sleep 3
"$SB" images; [ $CONTROL = 1 ] && "$SB" images --check; stop A; rm -r sA; origin A
await 60 "$SB" images --check || broken check; await 10 "$SB" rm rc1 || broken rm
"$SB" gc || broken gc; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"
