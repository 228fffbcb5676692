#!/usr/bin/env bash
# N1580: Promises 6 and 7 (S4, S5): if a publisher dies once its image is bootable, the origins make it safe and move its tags, except those
# that `tag`, `untag` or a NEWER image has moved. Here two releases overlap: rc1 is still warming when rc2 becomes bootable and loses its
# publisher. rc1 then takes the tag. The origins make rc2 safe, log that they moved its tag, and leave it on the older rc1 for good.
# Cause: catalog/names.go, State.bind, skips a promised tag if Tag.movedAfter(Pending.Decision). The move of a --warm or repeated publish
# has Since 0, so it counts as made now, and not when its image was bound.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05 MEMORY=256MiB

farm $A $B; origin A; origin B; node 1
head -c 1M /dev/urandom >rc0.raw; head -c 1M /dev/urandom >rc1.raw; head -c 1M /dev/urandom | cat rc0.raw - >rc2.raw
pub rc0 --tag latest
await 20 "$SB" warm rc0 --farm --wait || broken warm
# A slow host keeps rc1 warming.
kill -STOP "${PID[1]}"
tag=(--tag latest); [ "$CONTROL" = 1 ] && tag=()
start rc1 rc1.raw --format raw --warm "${tag[@]}"; await 20 safe rc1 || broken "publish rc1"
# Rereading a large image takes a while. Here B's reading of rc0's packs waits until the tracer ends.
packs=(); for pack in "$W"/sB/packs/*; do packs+=(-P "$pack" -P "${pack#"$W"/}"); done
strace -f -o trace -p "${PID[B]}" "${packs[@]}" -e trace=openat -e inject=openat:delay_enter=3s 2>strace.log & PID[slow]=$!
await 10 grep -q attached strace.log || broken strace
start rc2 rc2.raw --format raw --tag latest; await 40 bootable rc2 || broken "publish rc2"
SIG=KILL stop rc2
[ "$(stage rc2)" = bootable ] || broken "rc2 was not caught between its stages"
kill -CONT "${PID[1]}"; wait "${PID[rc1]}"
SIG=KILL stop slow
await 30 safe rc2 || wrong "the origins did not make rc2 safe"
[ "$(at latest)" = rc2 ] && right "latest leads to rc2"
wrong "rc2 is the newest release and is safe, and nobody ran tag or untag, but latest stays on $(at latest):
$("$SB" images)
$(grep -h 'finished a publish' A.log B.log)"
