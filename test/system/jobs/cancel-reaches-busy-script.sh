#!/usr/bin/env bash
# N100: `run` passes a cancel on to its command. If TERM goes to `run` and all its helpers but not to the command, a busy script that catches it ran on.
# Cause: that looks like a signal to the whole process group, which the command would have had too.
# CONTROL=1 sends TERM to `run` alone.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
"$SB" run rc1 -- sh -c 'trap exit TERM; echo $$ >pid; while :; do sleep .1; done' >job.log 2>&1 & job=$!
await 30 test -s pid || broken "the job"
sleep 2 # a signal in the instant after the start is always passed on
tree() { local child; [ "$1" = "$(cat pid)" ] || { for child in $(pgrep -P "$1"); do tree "$child"; done; echo "$1"; }; }
mapfile -t targets < <(tree $job); [ "$CONTROL" != 1 ] || targets=("$job")
kill -TERM "${targets[@]}"
await 10 test ! -e "/proc/$(cat pid)" || wrong "the command runs on 10 s after the cancel"
right "the cancel ended the command"
