#!/usr/bin/env bash
# N1760: racks of two hosts have no room for a copy each. They then held no whole copy even between them, as 0.5.0's did.
# Cause: placeShare (internal/node/prefetch/pass.go) cut every host's share off at the same part of the image.
# CONTROL=1 puts the hosts in one rack.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=48M pub base
for i in 1 2 3 4 5 6; do node $i --rack "r$((CONTROL ? 0 : (i + 1) / 2))" --cache-size 60MiB --no-keep-awake; done
listed() { [ "$("$SB" hosts | grep -c 127.0.0.1:74)" = 6 ]; }; await 20 listed || broken hosts
"$SB" warm base --farm --wait >warm.log 2>&1 || grep -q 'does not fit' warm.log || broken warm
stop A; uri=$("$SB" attach base --stale-ok --vm v --data n1 2>attach.log) || broken attach
same "$uri" base.raw || wrong "six hosts cannot serve the image"
right "the hosts hold a copy between them"
