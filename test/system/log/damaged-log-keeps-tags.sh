#!/usr/bin/env bash
# X112, docs/origins.md: "A command that exits 0 has made its change." One bit of a lone origin's log.json is flipped.
# It no longer gives tags, and the only cure without a backup is to delete the log, which loses all of them. The manual admits it.
# Cause: the tags are only in log.json and state.json, and files.read (internal/origin/raftlog/files.go) gives up both for any damage.
# CONTROL=1 flips nothing.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag stable; stop A; origin A; pub rc2 --tag latest; stop A
[ "$CONTROL" = 1 ] || python3 -c 'f = open("sA/log.json", "r+b"); d = f.read(); at = len(d) // 2; f.seek(at); f.write(bytes([d[at] ^ 1]))'
try_origin A && await 8 gives stable rc1 && gives latest rc2 && right "the origin has its tags"
stop A; rm -f sA/log.json sA/state.json; origin A; await 22 recovers rc1 || broken "the origin"
gives stable rc1 && gives latest rc2 || wrong "one flipped bit has cost the tags: $(cat said)"
right "the tags are recovered"
