#!/usr/bin/env bash
# X170, promise 7: a tag gives its latest move or fails, and a farm that has lost a change refuses tags until --lost-history.
# Two copies of a lone store have both changed, and are joined. B takes A's log, and is killed before it has proposed the loss.
# After its restart the farm gives the tag from before B's rollback, with no warning.
# Cause: machine.Restore (internal/origin/log.go) keeps the member's own receipt only in memory. CONTROL=1 kills B 5 s later.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag latest; pub rc2 --tag latest; stop A; snapshot sA sB; origin A; origin B --peers none
await 10 sb tag rc1 one && sb tag rc1 two && await 10 sb tag rc1 latest --origins $B || broken tag
stop A B; mv sA first; mv sB second; farm $A $B
for try in 1 2 3; do # the kill may come too late
  rm -rf sA sB; snapshot first sA; snapshot second sB; origin B; sleep 1
  timeout 20 python3 -c '
import os, sys, time
was = os.stat("sB/state.json").st_mtime_ns; open("watching", "w")
while os.stat("sB/state.json").st_mtime_ns == was: time.sleep(.0002)
time.sleep(5 * int(sys.argv[2])); os.kill(int(sys.argv[1]), 9)' "${PID[B]}" "$CONTROL" & killer=$!
  await 10 rm watching || broken python
  origin A; wait $killer 2>/dev/null || right "B keeps its log"; stop B; origin B; sleep 5
  sb tags latest && gives latest rc2 && wrong "the rollback of latest to rc1 is undone without a word (try $try)"
  stop A B
done
right "the farm does not give the old tag"
