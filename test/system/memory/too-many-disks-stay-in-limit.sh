#!/usr/bin/env bash
# X148: a node that starts with more disks than its --memory holds exceeds that while all are busy. CONTROL=1 has only as many as it holds.
# Open bug.
# Shows only sometimes.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; SIZE=256M pub rc1
"$SB" node --listen "127.0.0.1:$((PORT + 5))" --data n1 --memory 1GiB 2>n1.log & PID[1]=$!
await 10 "$SB" status --data n1 || broken node
for i in $(seq $((CONTROL ? 8 : 100))); do "$SB" attach rc1 --vm "v$i" --data n1 2>attach.log || broken attach; done >uris
stop 1; node 1
xargs -P 100 -I{} qemu-img bench -q -f raw -c 128 -d 64 -s 1M {} <uris >bench.log 2>&1 || broken guests
peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${PID[1]}/status")
[ "$peak" -le 128 ] || wrong "the node took $peak MiB of 128"
right "the node took $peak MiB"
