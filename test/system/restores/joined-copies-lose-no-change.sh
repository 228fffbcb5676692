#!/usr/bin/env bash
# X108, docs/origins.md: "A command that exits 0 has made its change." A lone store is copied, each copy gets a tag, and the two are
# then made peers. The log of one is overwritten, so its tag is gone for good, and the farm refuses all tags until --lost-history.
# Cause: Member.considerLogs (internal/origin/raftlog/member/wake.go) takes the better log of the same identity, and keeps no copy of its own.
# CONTROL=1 makes all the changes on one copy.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; pub rc2; stop A; snapshot sA sB; origin A; origin B --peers none
second=$B; [ "$CONTROL" = 1 ] && second=$A
await 10 sb tag rc1 one && sb tag rc1 two && await 10 sb tag rc2 three --origins $second || broken tag
stop A B; farm $A $B; origin A; try_origin B
await 10 gives three rc2 && gives one rc1 && right "the farm has the tags of both"
gives one rc1; mv said answer; sb forget --lost-history
await 5 gives three rc2 --origins $B || { stop A B; origin B --peers none; await 5 gives three rc2 --origins $B; } ||
  wrong "the tag three is lost, and before --lost-history the tag one gave: $(tail -n 1 answer)"
right "the second store still has its tag"
