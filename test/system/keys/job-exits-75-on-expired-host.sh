#!/usr/bin/env bash
# X199, O2: a job exits 75 on a host that has the wrong key. The host's key has expired, and one origin is down. The host took that
# origin's silence for an outage, attached an image that it had only heard of, and the job waited for pieces that it could never get.
# CONTROL=1 leaves the origin up.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role node --label hosts --out node.key >/dev/null || broken keygen
farm $A $B; origin A; origin B; node 1 --key node.key; pub rc1
await 20 grep -q rc1 n1/host.json || broken "the host has not heard of the image"
"$SB" keygen --from k --role node --label hosts --expires 3s --out brief.key >/dev/null 2>&1 && mv brief.key node.key || broken keygen
stop 1; rm -r n1/cache; node 1 --key node.key
for addr in $A $B; do await 20 grep -q "cannot check in.*$addr.*expired at" n1.log || broken "the key has not expired"; done
[ "$CONTROL" = 1 ] || stop B
timeout -k 5 30 "$SB" run rc1 --data n1 -- qemu-img compare -f raw -F raw rc1.raw '{uri}' >said 2>&1; code=$?
[ $code = 75 ] && grep -q expired said || wrong "the job exited $code: $(cat said)"
right "the job exited 75"
