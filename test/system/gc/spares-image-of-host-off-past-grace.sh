#!/usr/bin/env bash
# X100, promise 6: neither rm nor gc takes data that a disk needs. A new host keeps a disk while A is down, and is switched off.
# B, which alone knew it, is merely restarted. Once the grace has passed, here 5 s in place of 7 days, gc frees the disk's image.
# Cause: Catalog.Arrive (internal/origin/catalog/hearing.go) notes a host only in memory, and even a clean stop does not save that.
# CONTROL=1 does not restart B.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; SIZE=16M pub rc1; slow=(--read-patience 5s --background-rate 100kB); stop A; node 1 "${slow[@]}"
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && io rc1.raw 'write -P 7 0 64k' && uri=$("$SB" detach vm --keep) || broken "a kept disk"
wait_for reported vm; stop 1
[ "$CONTROL" = 1 ] || { stop B; origin B; }
origin A; await 30 sb rm rc1 && await 30 sb gc --grace 5s && sleep 7 && sb gc --grace 5s || broken "rm or gc"
mv said answer; node 1 "${slow[@]}"; wait_for hosts_up 1
same "$uri" rc1.raw &>said || wrong "gc said '$(head -n 1 answer)', and the kept disk is lost: $(disk vm .refused)"
right "the kept disk is whole"
