#!/usr/bin/env bash
# N1576: Promise 7 (S6): a publish that fails after the image is bootable exits 75.
# An --early publish is cut off and repeated. The repeat prints `bootable`, and the name is then removed: it exits 1.
# The first try exits 75 in the same place. Any other lasting error of a repeat takes the same path.
# Cause: upload/stages.go, Finish: the branch for a name that is bound already returns makeSafe's error without betweenStages.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05

farm $A $B; origin A; origin B
head -c 1M /dev/urandom >rc0.raw; head -c 40M /dev/urandom >rc1.raw
pub rc0
slow 40mbit
if [ "$CONTROL" != 1 ]; then start rc1 rc1.raw --format raw --early; await 30 bootable rc1 || broken "first try"; SIG=KILL stop rc1; fi
start rc1 rc1.raw --format raw --early; await 30 bootable rc1 || broken "never bootable"
"$SB" rm rc1 >rm.log 2>&1 || broken rm
fast; wait "${PID[rc1]}"; code=$?
[ $code = 75 ] || [ $code = 0 ] || wrong "publish exited $code after it had said bootable:
$(cat rc1.log)"
right "exit $code"
