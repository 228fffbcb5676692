#!/bin/bash
# N1580: Promise 6 (S5): if the publisher dies between the stages, the origins make the image safe and move its tags.
# Two jobs publish the same build, one with `--tag nightly` and one with `--tag latest`. Both say `bootable`, and the second then dies.
# The image becomes safe, but `latest` never moves. A repeat with --early and a further --tag is lost in the same way.
# Cause: catalog/names.go, State.bind: a first-stage binding records its tags as Pending only if the name is new.
. "$(dirname "$0")/../lib/start-stages.bash"
end() { kill -9 "${PID[$1]}"; wait "${PID[$1]}"; } 2>/dev/null
stage() { "$SB" images --json 2>/dev/null | jq -r --arg n "$1" '.. | objects | select(.name? == $n and has("stage")) | .stage'; }
at() { "$SB" inspect "$1" --json 2>/dev/null | jq -r '.name // empty'; } # the image that a tag leads to
bootable() { grep -q '^bootable' "$1.log"; }
slow() { tc qdisc replace dev lo root tbf rate "$1" burst 256kb latency 100ms || broken tc; }; fast() { tc qdisc del dev lo root; }

origin A; origin B
head -c 1M /dev/urandom >rc0.raw; head -c 40M /dev/urandom >rc1.raw
await 20 "$SB" publish rc0.raw --format raw --name rc0 --tag latest || broken "publish rc0"
job() { "$SB" publish rc1.raw --format raw --name rc1 --early --tag "$1" >"$1.out" 2>"$1.log" & PID[$1]=$!; await 30 bootable "$1" || broken "job $1"; }
slow 40mbit
if [ "$CONTROL" = 1 ]; then job latest; job nightly; else job nightly; job latest; fi
end latest; fast
wait "${PID[nightly]}" || broken "the other job has failed"
moved() { [ "$(at latest)" = rc1 ]; }
await 15 moved && right "latest leads to rc1"
wrong "publish --tag latest said \"$(grep '^bootable' latest.log)\" and died; rc1 is $(stage rc1), and latest stays on $(at latest)"
