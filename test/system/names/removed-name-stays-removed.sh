#!/usr/bin/env bash
# X116, promise 7: "a removed name never comes back". A lone origin is stopped cleanly just after an rm, and then loses its log.
# After the steps in docs/origins.md, by which it "keeps its images, and loses its tags", the removed name is live again.
# Cause: rm is answered before Origin.bury (internal/origin/shelf.go), which runs on a timer and not at a stop, writes the tombstone.
# CONTROL=1 waits 3 s before the stop.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc0
for n in 1 2 3; do # the timer may come in between
  pub rc$n; sb rm rc$n || broken rm; [ "$CONTROL" = 1 ] && sleep 3
  stop A; rm sA/log.json sA/state.json; origin A; await 22 recovers rc0 || broken "the origin"
  gives rc$n rc$n && wrong "rm rc$n had exited 0, and the name is live again"
done
right "the names stay removed"
