#!/usr/bin/env bash
# X197: Promises A1, C15 and G13: labels are for ever, `verify` repairs a store, and a lone origin that loses its log keeps its images.
# `verify` writes a lost record again without its labels and publisher, and so does `backup`. The log hides that until it is lost too.
# Cause: Folder.Check and checkWhole (internal/origin/offline) pass bare records to Store.Restore, without WithProvenance.
# CONTROL=1 loses only the log.
. "${LIB:?}/preamble.bash"
SIZE=2M

name_origins $A; origin A; pub rc1 --label branch=main; stop A
[ "$CONTROL" = 1 ] || rm sA/images/rc1.json
"$SB" verify --store sA --origins none &>last.log || broken verify
rm sA/log.json sA/state.json; origin A; await 15 "$SB" forget --lost-history || broken "forget --lost-history"
await 10 "$SB" inspect rc1 || broken "the image is gone"
labels=$("$SB" images --json | jq -c '.[0].labels')
[ "$labels" = '{"branch":"main"}' ] || wrong "the labels are $labels"
right "the labels are kept"
