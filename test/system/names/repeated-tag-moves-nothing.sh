#!/usr/bin/env bash
# X107, docs/publishing.md: `tag` "is safe to repeat: it then moves nothing". Each repeat adds a move from rc2 to rc2.
# A tag remembers 1,000 moves, so a job that sets it regularly pushes out the real ones. --back then fails, and gc removes its target.
# Cause: State.tag (internal/origin/catalog/tag.go) records a move to where the tag is, and Tag.with drops the oldest for it.
# CONTROL=1 does not repeat it.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag latest; pub rc2; sb tag rc2 latest && sb tags latest || broken tag; before=$(wc -l <said)
[ "$CONTROL" = 1 ] || sb tag rc2 latest; sb tags latest
[ "$(wc -l <said)" = "$before" ] && right "the history is as it was"
for ((n = 1; n < 1000 && SECONDS < 90; n++)); do sb tag rc2 latest; done
sb tag --back latest --if rc2 && wrong "a repeated tag adds a move to the history"
mv said answer; sb gc --keep-last 1; gives rc1 rc1 && fate=spares || fate=removes
wrong "a repeated tag adds a move. After $n repeats, gc --keep-last 1 $fate the previous release, and --back says: $(cat answer)"
