#!/usr/bin/env bash
# N1583: C17: `tag --if none` exits 1 unless the tag has no image.
# An image may be called `none`, as a pipeline's empty variable can make it. `--if none` then also moves a tag that points at it.
# Cause: catalog/undo.go, State.matches, compares with cmp.Or(image, NoImage), and store.CheckName does not reserve the word.
. "${LIB:?}/preamble.bash"
POLL=.05

farm $A $B; origin A; origin B
head -c 1M /dev/urandom >a.raw; head -c 1M /dev/urandom >b.raw
name=none; [ "$CONTROL" = 1 ] && name=nine
await 20 "$SB" publish b.raw --format raw --name rc1 || broken "publish rc1"
"$SB" publish a.raw --format raw --name $name --tag latest >p.log 2>&1 || right "that name is refused"
"$SB" tag rc1 latest --if none >tag.log 2>&1 && wrong "--if none has moved a tag that had an image: $(cat tag.log)"
right "the tag stays"
