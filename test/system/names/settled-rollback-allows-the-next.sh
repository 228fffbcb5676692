#!/usr/bin/env bash
# N1786: a plain `tag --back` is interrupted, and the operator settles it with --if, as advised. Any number of releases later,
# the next plain rollback exits 1, as the possible repeat of that one.
# Cause: State.repeatTagging leaves Turn.Unanswered set. CONTROL=1 lets the first rollback print its result.
. "${LIB:?}/preamble.bash"
out=/dev/full; [ "$CONTROL" = 1 ] && out=/dev/null
farm $A; origin A; pub rc1 --tag latest; pub rc2 --tag latest
"$SB" tag --back latest >$out 2>back.log
exits 0 tag --back latest --if rc2
pub rc3 --tag latest; pub rc4 --tag latest
exits 0 tag --back latest
right "the next rollback works"
