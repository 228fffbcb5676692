#!/usr/bin/env bash
# X10: a tag is moved with --min-origins 1 while origin B is paused. Then A dies, and B goes on. A pair must refuse the move, and give the
# old image. With a witness the move is made, and `attach` must never give the old image.
. "${LIB:?}/preamble.bash"
silence_B() { origin A; origin B; pub rc1 --tag latest; pub rc2; node 1; kill -STOP "${PID[B]}"; sleep 9; } # by then nothing waits in B's buffers
swap() { SIG=KILL stop A; kill -CONT "${PID[B]}"; }
# gives IMAGE attaches the tag, which may be refused for now but never be another image.
gives() { "$SB" attach latest --vm "v$((++vms))" --json >out 2>attach.log || return
  [ "$(jq -r .image out)" = "$1" ] || wrong "latest is $1, and attach gives $(jq -r .image out): $(cat attach.log)"; }
vms=0

farm $A $B; silence_B; exits 75 tag rc2 latest --min-origins 1
grep -q unknown said && wrong "the pair took a move that it could not make: $(cat said)"
swap; gives rc1 || wrong "the tag does not attach with one origin down: $(cat attach.log)"

stop 1 B; rm -r sA sB n1; witnessed $A $B; silence_B; exits 0 tag rc2 latest --min-origins 1
swap; gives rc2; gives rc2; origin A
for _ in $(seq 20); do gives rc2 && right "the tag is fresh"; sleep 1; done
wrong "the tag does not attach: $(cat attach.log)"
