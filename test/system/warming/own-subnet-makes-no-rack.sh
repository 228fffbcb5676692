#!/bin/bash
# N1761: hosts with /32 addresses and no --rack each counted as a rack, had to hold the whole image, and so failed `warm --farm`.
# Cause: subnetOf (internal/node/address.go) took any subnet for a rack. CONTROL=1 gives them one /24.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net bash "$0" "$@"
ip link set lo up || exit 2
PORT=7400
. "$(dirname "$0")/../lib/farm.bash"
farm $A; origin A; SIZE=32M pub base
for i in 1 2 3 4; do
  ip address add "192.0.2.$i/$((CONTROL ? 24 : 32))" dev lo || broken address
  "$SB" node --listen "192.0.2.$i:7401" --data n$i --memory 128MiB --cache-size 60MiB --no-keep-awake 2>n$i.log &
done
listed() { [ "$("$SB" hosts | grep -c :7401)" = 4 ]; }; await 20 listed || broken hosts
exits 0 warm base --farm --wait
right "the hosts share one copy"
