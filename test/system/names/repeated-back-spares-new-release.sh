#!/usr/bin/env bash
# X119, promise 7: an interrupted command never undoes a later one. docs/origins.md says to repeat a command that exits 75.
# `tag --back latest` makes its move, and exits 75 since it cannot print. rc3 is released. The repeat rolls rc3 back as well.
# Cause: State.repeats (internal/origin/catalog/undo.go) knows a repeat only by the tag's last move being a --back.
# CONTROL=1 adds --if rc2.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag latest; pub rc2 --tag latest
back=(tag --back latest); [ "$CONTROL" = 1 ] && back+=(--if rc2)
"$SB" "${back[@]}" >/dev/full 2>first; code=$?
[ $code = 75 ] || right "it exited $code, so nobody repeats it: $(cat first)"
grep -q -- '--if rc2' first && back=(tag --back latest --if rc2) # it says what to repeat
pub rc3 --tag latest; sb "${back[@]}"; mv said second
gives latest rc3 || wrong "the repeat of a rollback of rc2 undid the release of rc3: $(cat second)"
right "latest stays at rc3"
