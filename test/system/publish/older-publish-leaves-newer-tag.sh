#!/bin/bash
# N1580: Promises 6 and 7 (S4, S5): if a publisher dies once its image is bootable, the origins make it safe and move its tags, except those
# that `tag`, `untag` or a NEWER image has moved. Here two releases overlap: rc1 is still warming when rc2 becomes bootable and loses its
# publisher. rc1 then takes the tag. The origins make rc2 safe, log that they moved its tag, and leave it on the older rc1 for good.
# Cause: catalog/names.go, State.bind, skips a promised tag if Tag.movedAfter(Pending.Decision). The move of a --warm or repeated publish
# has Since 0, so it counts as made now, and not when its image was bound.
. "$(dirname "$0")/../lib/start-stages.bash"
node() { "$SB" node --listen 127.0.0.1:7010 --data n --memory 256MiB "$@" 2>>n.log & PID[n]=$!; await 10 "$SB" status --data n || broken node; }
end() { kill -9 "${PID[$1]}"; wait "${PID[$1]}"; } 2>/dev/null
stage() { "$SB" images --json 2>/dev/null | jq -r --arg n "$1" '.. | objects | select(.name? == $n and has("stage")) | .stage'; }
safe() { [ "$(stage "$1")" = safe ]; }
at() { "$SB" inspect "$1" --json 2>/dev/null | jq -r '.name // empty'; } # the image that a tag leads to
# start NAME ARG... publishes in the background.
start() { : >"$1.log"; "$SB" publish --name "$@" >"$1.out" 2>"$1.log" & PID[$1]=$!; }
bootable() { grep -q '^bootable' "$1.log"; }

origin A; origin B; node
head -c 1M /dev/urandom >rc0.raw; head -c 1M /dev/urandom >rc1.raw; head -c 1M /dev/urandom | cat rc0.raw - >rc2.raw
await 20 "$SB" publish rc0.raw --format raw --name rc0 --tag latest || broken "publish rc0"
await 20 "$SB" warm rc0 --farm --wait || broken warm
# A slow host keeps rc1 warming.
kill -STOP "${PID[n]}"
tag=(--tag latest); [ "$CONTROL" = 1 ] && tag=()
start rc1 rc1.raw --format raw --warm "${tag[@]}"; await 20 safe rc1 || broken "publish rc1"
# Rereading a large image takes a while. Here B's reading of rc0's packs waits until the tracer ends.
packs=(); for pack in $(ls -tr "$W"/sB/packs/*); do packs+=(-P "$pack" -P "${pack#"$W"/}"); done
strace -f -o trace -p "${PID[B]}" "${packs[@]}" -e trace=openat -e inject=openat:delay_enter=3s 2>strace.log & PID[slow]=$!
await 10 grep -q attached strace.log || broken strace
start rc2 rc2.raw --format raw --tag latest; await 40 bootable rc2 || broken "publish rc2"
end rc2
[ "$(stage rc2)" = bootable ] || broken "rc2 was not caught between its stages"
kill -CONT "${PID[n]}"; wait "${PID[rc1]}"
end slow
await 30 safe rc2 || wrong "the origins did not make rc2 safe"
[ "$(at latest)" = rc2 ] && right "latest leads to rc2"
wrong "rc2 is the newest release and is safe, and nobody ran tag or untag, but latest stays on $(at latest):
$("$SB" images)
$(grep -h 'finished a publish' A.log B.log)"
