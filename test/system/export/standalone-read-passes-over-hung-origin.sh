#!/usr/bin/env bash
# X146: A standalone guest's read waited until the link to a hung origin was given up, after 10 s, although the other origin was idle.
# CONTROL=1 pauses nothing.
. "${LIB:?}/preamble.bash"
farm "$A" "$B"; origin A; origin B; SIZE=16M pub rc1
"$SB" run rc1 --standalone -- sh -c 'echo "$SWARMBOOT_URI" >uri; until [ -e end ]; do sleep .1; done' 2>run.log & job=$!
await 30 test -s uri || broken run
qemu-io -r -f raw "$(cat uri)" -c 'read 0 2M' >io.log || broken read
[ "$CONTROL" = 1 ] || kill -STOP "${PID[B]}"
began=$SECONDS
qemu-io -r -f raw "$(cat uri)" -c 'read 8M 2M' >io.log || broken read
took=$((SECONDS - began))
kill -CONT "${PID[B]}"; touch end; wait $job
[ $took -lt 9 ] || wrong "the read took $took s"
right "the read took $took s"
