#!/usr/bin/env bash
# N1785: with one origin of two paused, every export and standalone run takes 2 s longer than in 0.5.0, and 12 s if the other
# still has 0.5.0. Cause: Client.Hold waits for the silent origin after a refusal, and again at the release.
# CONTROL=1 pauses no origin.
. "${LIB:?}/preamble.bash"
release 88dce62a
SB=$OLD witnessed $A $B; origin A; BIN=$OLD origin B; pub rc1
[ "$CONTROL" = 1 ] || kill -STOP "${PID[A]}"
await 30 "$OLD" export rc1 first.raw || broken "0.5.0 cannot export"
began=$SECONDS; exits 0 export rc1 out.raw
[ $((SECONDS - began)) -lt 10 ] || wrong "the export of 4 MB took $((SECONDS - began)) s"
right "the export did not wait for the silent origin"
