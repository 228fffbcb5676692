#!/usr/bin/env bash
# N1580: Promise 6 (S5): if the publisher dies between the stages, the origins make the image safe and move its tags.
# Two jobs publish the same build, one with `--tag nightly` and one with `--tag latest`. Both say `bootable`, and the second then dies.
# The image becomes safe, but `latest` never moves. A repeat with --early and a further --tag is lost in the same way.
# Cause: catalog/names.go, State.bind: a first-stage binding records its tags as Pending only if the name is new.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05

farm $A $B; origin A; origin B
head -c 1M /dev/urandom >rc0.raw; head -c 40M /dev/urandom >rc1.raw
pub rc0 --tag latest
job() { "$SB" publish rc1.raw --format raw --name rc1 --early --tag "$1" >"$1.out" 2>"$1.log" & PID[$1]=$!; await 30 bootable "$1" || broken "job $1"; }
slow 40mbit
if [ "$CONTROL" = 1 ]; then job latest; job nightly; else job nightly; job latest; fi
SIG=KILL stop latest; fast
wait "${PID[nightly]}" || broken "the other job has failed"
moved() { [ "$(at latest)" = rc1 ]; }
await 15 moved && right "latest leads to rc1"
wrong "publish --tag latest said \"$(grep '^bootable' latest.log)\" and died; rc1 is $(stage rc1), and latest stays on $(at latest)"
