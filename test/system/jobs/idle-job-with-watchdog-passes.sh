#!/bin/bash
# X122, L10: a sound job fails if it never uses its disk, has it among its arguments, and leaves a watchdog subshell.
# Cause: nothing tells that subshell from one that will start a guest.
# CONTROL=1 leaves the watchdog out.
# Open bug.
[ -n "${APART:-}" ] || APART=1 exec unshare --net --mount bash "$0" "$@"
ip link set lo up || exit 2
PORT=7400
. "$(dirname "$0")/../lib/farm.bash"
farm $A; origin A; pub rc1; node 1
job='(sleep 600; true) &'; [ "$CONTROL" = 1 ] && job=true
exits 0 run rc1 --data n1 -- sh -c "$job" '{uri}'
right "the job passed"
