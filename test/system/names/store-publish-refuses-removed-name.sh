#!/usr/bin/env bash
# N2234, promises 6 and 7: a repeated `publish --store` goes by its origin's log, which has missed the name's removal, and exits 0.
# CONTROL=1 leaves that origin running.
. "${LIB:?}/preamble.bash"
witnessed "$A" "$B"; origin A; origin B; pub rc1; pub rc2
await 30 "$SB" images --check || broken check
again() { "$SB" publish "$1.raw" --format raw --name "$1" --store sB >said 2>&1; }
await 30 again rc2 || wrong "a sound repeat fails: $(cat said)"
[ "$CONTROL" = 1 ] || kill -STOP "${PID[B]}"
await 30 "$SB" rm rc1 --origins "$A" || broken rm
again rc1 && wrong "the publish of a removed name exited 0"
kill -CONT "${PID[B]}"
refused() { again rc1; [ $? = 1 ] && grep -q removed said; }
await 30 refused || wrong "the name is not called removed: $(cat said)"
right "the removed name is refused"
