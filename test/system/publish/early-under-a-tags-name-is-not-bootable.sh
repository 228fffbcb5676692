#!/usr/bin/env bash
# N1576: Promises 6 and 7 (S1, S6): after `bootable NAME@DIGEST` the name stands for those bytes for ever, and the publish exits 0 or 75.
# `publish --early --name WORD`, where WORD is a tag on the same bytes, prints `bootable WORD@DIGEST`, warns that "the image is published",
# and exits 1. No name was bound, and the next move of the tag gives WORD other bytes.
# Cause: upload/upload.go, Start, leaves `staged` false for any lookup but "not found", and upload/stages.go, Finish, takes that to mean
# that an earlier try has bound the name.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05

farm $A $B; origin A; origin B
head -c 4M /dev/urandom >rc1.raw
pub rc1 --tag stable
early=(--early); [ "$CONTROL" = 1 ] && early=()
"$SB" publish rc1.raw --format raw --name stable "${early[@]}" >stable.out 2>stable.log; code=$?
[ $code = 0 ] && wrong "a tag's word became a name"
bootable stable || right "it was refused, and never called bootable"
wrong "publish said bootable of a word that is no name, and exited $code:
$(cat stable.log)"
