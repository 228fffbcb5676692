#!/bin/bash
# N1786: a plain `tag --back` is interrupted, and the operator settles it with --if, as advised. Any number of releases later,
# the next plain rollback exits 1, as the possible repeat of that one.
# Cause: State.repeatTagging leaves Turn.Unanswered set. CONTROL=1 lets the first rollback print its result.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
[ -n "${ISOLATED:-}" ] || { unshare -n true || exit 2; ISOLATED=1 exec unshare -n bash "$0" "$@"; }
ip link set lo up; PORT=27800
. "$(dirname "$0")/../lib/farm.bash"
export XDG_CACHE_HOME=$W/cache TMPDIR=$W

out=/dev/full; [ "$CONTROL" = 1 ] && out=/dev/null
farm $A; origin A; pub rc1 --tag latest; pub rc2 --tag latest
"$SB" tag --back latest >$out 2>back.log
exits 0 tag --back latest --if rc2
pub rc3 --tag latest; pub rc4 --tag latest
exits 0 tag --back latest
right "the next rollback works"
