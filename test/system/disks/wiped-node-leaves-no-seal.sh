#!/usr/bin/env bash
# X151: a node that is killed and then wiped leaves an empty file in /dev/shm until the host restarts. CONTROL=1 keeps its folder.
# Open bug.
. "${LIB:?}/preamble.bash"
sealed() { [ -e "/dev/shm/swarmboot-$(jq -r .body.seal n1/run.json)" ]; }
farm $A; origin A; node 1; await 30 sealed || broken "the first seal"
SIG=KILL stop 1; [ "$CONTROL" = 1 ] || rm -r n1
node 1; await 30 sealed || broken "the second seal"
[ "$(find /dev/shm -name 'swarmboot-*' | wc -l)" = 1 ] || wrong "the first run's file is still in /dev/shm"
right "only the running node has a file there"
