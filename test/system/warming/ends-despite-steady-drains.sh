#!/usr/bin/env bash
# X206: a warming does not end while a host is drained and put back every few seconds. CONTROL=1 drains nothing.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; node 1; node 2; node 3; SIZE=2M pub rc1
draining() { while "$SB" drain --data n1; sleep .5; "$SB" drain --undo --data n1; do sleep 2.5; done; }
[ "$CONTROL" = 1 ] || draining >drain.log 2>&1 &
timeout 30 "$SB" warm rc1 --farm --wait >warm.log 2>&1 || wrong "the warming did not end well in 30 s: $(tail -n 1 warm.log)"
right "the farm is warm"
