#!/usr/bin/env bash
# X185: an only origin whose disk hangs still answers pings, so a host never looked for a holder that it has not heard of.
# A host remembers a piece's two latest holders, and those die here. CONTROL=1 kills the origin in place of the hang.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
for n in 1 2 3; do node $n; uri=$("$SB" attach rc1 --vm v --data n$n --read-only) && same rc1.raw "$uri" && "$SB" detach v --data n$n >/dev/null || broken read; done
stop A; origin A # it forgets whom it has sent the pieces
stop 2 3; node 4 --background-rate 1kB/s; sleep 2; node 2; node 3; sleep 3; SIG=KILL stop 2 3
if [ "$CONTROL" = 1 ]; then SIG=KILL stop A; else
  strace -f -o trace -p "${PID[A]}" -e trace=preadv2,pread64,io_submit -e inject=preadv2:error=EAGAIN -e inject=pread64,io_submit:delay_enter=600s 2>strace.log &
  await 10 grep -q attached strace.log || broken strace
fi
began=$SECONDS
uri=$(timeout 30 "$SB" attach rc1 --vm v --data n4 --read-only) &&
  same rc1.raw "$uri" || wrong "the read did not end in 30 s, beside a host that holds the image"
right "the read took $((SECONDS - began)) s"
