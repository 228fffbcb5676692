#!/usr/bin/env bash
# N2166, promise 7: a command that exits 1 has changed no image or tag.
# `run --json --commit --tag` moves the tag, has no room for its last line, and exits 1.
# Cause: it printed that line as a command that changes nothing does.
# CONTROL=1 gives the output room.
. "${LIB:?}/preamble.bash"
farm $A; origin A; long=$(printf %0128d 1); pub rc1; pub "$long"; node 1
mkdir fs; mount -t tmpfs -o "size=$((8 + 1000 * CONTROL))k" small fs || broken "the output's folder"
"$SB" run rc1 --disk={a,b,c,d,e,f,g}="$long" --json --commit rc2 --tag latest -- printf %4090s log >fs/out 2>run.log; code=$?
"$SB" export latest copy.raw >export.log 2>&1 || broken "the tag has not moved"
[ $code = $((CONTROL ? 0 : 75)) ] || wrong "the tag has moved, and run exited $code: $(cat run.log)"
right "run exited $code"
