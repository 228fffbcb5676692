#!/usr/bin/env bash
# N63: one of two origins cannot record a commit's image. The other offers the guest's writes by then, so the commit must succeed,
# and count one copy. CONTROL=1 leaves the fault out.
. "${LIB:?}/preamble.bash"
farm "$A" "$B"; origin A; origin B; pub rc1; node 1
uri=$("$SB" attach rc1 --vm job --data n1) && qemu-io -f raw -c 'write 0 64k' "$uri" >/dev/null || broken write
[ "$CONTROL" = 1 ] || { mount --bind sB/images sB/images && mount -o remount,bind,ro sB/images; } || broken mount
exits 0 commit job --data n1 --name debug --tag latest
grep -q "on $((1 + CONTROL)) of 2 origins" said || wrong "it miscounts the copies: $(cat said)"
right "the commit succeeded"
