#!/usr/bin/env bash
# N1785: with one origin of two paused, an export does not wait for it, neither for its hold nor at the release. The other still has 0.6.0.
# CONTROL=1 pauses no origin.
. "${LIB:?}/preamble.bash"
release 7247799c
SB=$OLD witnessed $A $B; origin A; BIN=$OLD origin B; pub rc1
[ "$CONTROL" = 1 ] || kill -STOP "${PID[A]}"
await 30 "$OLD" export rc1 first.raw || broken "0.6.0 cannot export"
began=$SECONDS; exits 0 export rc1 out.raw
[ $((SECONDS - began)) -lt 10 ] || wrong "the export of 4 MB took $((SECONDS - began)) s"
right "the export did not wait for the silent origin"
