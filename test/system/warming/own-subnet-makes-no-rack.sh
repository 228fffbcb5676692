#!/usr/bin/env bash
# N1761: hosts with /32 addresses and no --rack each counted as a rack, had to hold the whole image, and so failed `warm --farm`.
# Cause: subnetOf (internal/node/address.go) took any subnet for a rack. CONTROL=1 gives them one /24.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=32M pub base
for i in 1 2 3 4; do
  ip address add "192.0.2.$i/$((CONTROL ? 24 : 32))" dev lo || broken address
  "$SB" node --listen "192.0.2.$i:7401" --data n$i --memory 128MiB --cache-size 60MiB --no-keep-awake 2>n$i.log &
done
listed() { [ "$("$SB" hosts | grep -c :7401)" = 4 ]; }; await 20 listed || broken hosts
exits 0 warm base --farm --wait
right "the hosts share one copy"
