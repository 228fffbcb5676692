#!/usr/bin/env bash
# N1664: V1: the live page showed a paused origin as sound until a call to it had timed out, and never said that changes were refused (N1660).
# The page must show the silence before the call fails, which would add the call's error to the row. CONTROL=1 pauses nothing.
. "${LIB:?}/preamble.bash"
shows() { curl -s --noproxy '*' "$C" >page.log; grep -q "$1" page.log; }
farm "$A" "$B"; origin A --monitor "$C"; origin B; pub rc1
sound() { shows "$B" && ! grep -q 'no answer' page.log; }
await 30 sound || broken page
[ "$CONTROL" != 1 ] || right "both origins show as sound"
kill -STOP "${PID[B]}"
await 30 shows 'no answer' || wrong "the origin still shows as sound"
! grep -q 'no answer:' page.log || wrong "the origin showed as sound until the call failed"
await 30 shows 'Changes are refused. Tags and names still boot' || wrong "the page does not say what works"
right "the page shows the silence, and what still works"
