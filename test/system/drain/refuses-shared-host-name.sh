#!/usr/bin/env bash
# X90: Two hosts have one name, and one origin has heard of only one of them. `drain NAME` must refuse. With CONTROL=1 both origins know both.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; MEMORY=256MiB PROBE=vms
second=$B; [ "$CONTROL" = 1 ] && second=$A,$B
node 1; node 2 --origins $second
knows() { [ "$("$SB" hosts --json --origins "$1" 2>/dev/null | grep -oF "\"$HOSTNAME\"" | wc -l)" -ge "$2" ]; }
wait_for knows $A 1; for origin in ${second//,/ }; do wait_for knows "$origin" 2; done
if "$SB" drain "$HOSTNAME" --origins $A,$B 2>error; then wrong "it drained one of two hosts with that name"; fi
grep 'fits several hosts' error || { cat error; exit 2; }
