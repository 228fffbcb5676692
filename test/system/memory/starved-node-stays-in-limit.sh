#!/usr/bin/env bash
# N3902: a busy node that is far short of processors exceeds a small --memory. CONTROL=1 leaves it the processors.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; SIZE=256M pub rc1
cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:4], sep=",")')
AS="taskset -c $cores" MEMORY=192MiB node 1
for i in {1..16}; do "$SB" attach rc1 --vm "v$i" --data n1 2>attach.log || broken attach; done >uris
for ((i = 0; i < 30 && !CONTROL; i++)); do taskset -c "$cores" timeout 60 sh -c 'while :; do :; done' & done
offset=0
while read -r uri; do echo "-o $((offset++ * 16))M $uri"; done <uris | xargs -P 16 -L 1 qemu-img bench -q -f raw -c 192 -d 64 -s 256k >bench.log 2>&1 || broken guests
peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${PID[1]}/status")
[ "$peak" -le 192 ] || wrong "the node took $peak MiB of 192"
right "the node took $peak MiB"
