#!/bin/bash
# X151: a node that is killed and then wiped leaves an empty file in /dev/shm until the host restarts. CONTROL=1 keeps its folder.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Open bug.
[ -n "${APART:-}" ] || APART=1 exec unshare --mount bash "$0" "$@"
PORT=28630
. "$(dirname "$0")/../lib/farm.bash"
mount -t tmpfs none /dev/shm || broken mount
sealed() { [ -e "/dev/shm/swarmboot-$(jq -r .body.seal n1/run.json)" ]; }
farm $A; origin A; node 1; await 30 sealed || broken "the first seal"
SIG=KILL stop 1; [ "$CONTROL" = 1 ] || rm -r n1
node 1; await 30 sealed || broken "the second seal"
[ "$(find /dev/shm -name 'swarmboot-*' | wc -l)" = 1 ] || wrong "the first run's file is still in /dev/shm"
right "only the running node has a file there"
