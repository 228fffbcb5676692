#!/usr/bin/env bash
# X90: `drain NAME` drains one of two hosts with that name, if the other reaches only an origin that the command does not.
# CONTROL=1 leaves that origin up.
. "${LIB:?}/preamble.bash"
witnessed "$A" "$B"; origin A; origin B; pub rc1; node 1; node 2 --origins "$B"
named() { [ "$("$SB" hosts --json --origins "$1" | grep -oF "\"$HOSTNAME\"" | wc -l)" -ge "$2" ]; }
{ await 20 named "$A" 1 && await 20 named "$B" 2; } || broken names
[ "$CONTROL" = 1 ] || SIG=KILL stop B
"$SB" drain "$HOSTNAME" >drain.log 2>&1 && wrong "it drained one of two hosts with that name"
right "$(cat drain.log)"
