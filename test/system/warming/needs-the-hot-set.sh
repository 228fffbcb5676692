#!/usr/bin/env bash
# N1703: R14: `warm --farm --wait` returns once every host has the image's hot set, and exits 1 if that does not fit in a host's cache.
# No fault is needed. If the hot set is over half of a host's cache, that host fetches only part of it, and is counted as warm.
# Cause: Image.Warm (internal/node/prefetch/image.go) cuts the list to CacheLimit/2, and returns no error.
# CONTROL=1 has a boot that reads less than half of a cache.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A SWARMBOOT_KEEP_AWAKE=false; MEMORY=256MiB PROBE=vms
origin A; SIZE=64M pub base
for i in 1 2 3 4 5 6 7 8; do node $i --rack a --cache-size 56MiB; done
for i in 1 2 3 4 5 6 7 8; do wait_for sb status --data n$i; done
reads=160; [ "$CONTROL" != 1 ] || reads=48
shuf -i 0-255 -n $reads --random-source base.raw | awk '{ print "read " $1 * 256 "k 256k" }' >boot
wait_for sb run base --data n1 -- sh -c 'qemu-io -r -f raw "$SWARMBOOT_URI" <boot'
has_hot_set() { "$SB" hosts --image base --json | jq -e '[.. | .fraction? | numbers] | length > 0'; }
wait_for has_hot_set; "$SB" warm base --farm --wait 2>warm.log || { [ "$CONTROL" != 1 ] && right "warm fails: $(tail -n 1 warm.log)"; broken warm; }
wait_for sb hosts --image base --json # which asks the hosts
least=$(jq '[.. | .fraction? | numbers] | min * 100 | floor' said) || broken hosts
[ "$least" -ge 99 ] || wrong "warm exited 0, and a host has $least% of the hot set"
right "every host has the hot set"
