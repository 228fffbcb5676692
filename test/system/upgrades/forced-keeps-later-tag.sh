#!/usr/bin/env bash
# X61, promise 7: in an upgrade, a tag moves on the origin that is still old. That one stops, and the other goes on by `forget --force`.
# When it returns, its move is dropped without a word. Cause: only a founding reads an older catalogue (journal/bugs/X61-forced-upgrade-drops-later-tag.md).
# CONTROL=1 leaves out the forget.
. "${LIB:?}/preamble.bash"
release bd3661c; farm $A $B; BIN=$OLD; origin A; origin B; pub rc1; pub rc2 --tag latest; stop A
"$OLD" tag rc1 latest --min-origins 1 >/dev/null || broken tag
stop B; BIN=; origin A; [ "$CONTROL" = 1 ] || "$SB" forget --force $B >/dev/null || broken forget
[ "$CONTROL" = 1 ] || ! "$SB" tag rc2 latest --origins $A 2>/dev/null || wrong "the farm goes on without a word"
origin B
joined() { "$SB" images --check >said 2>&1 || grep -q lost-history said; }
await 30 joined || broken "joining: $(cat said)"
grep -qE 'lost-history|^rc1 .*latest' said && right "the rollback stands, or the farm says that it is lost"
wrong "the rollback is undone: $(cat said)"
