#!/usr/bin/env bash
# N2270: a witness starts on the wrong port, so it follows the log and never wakes. It kept every entry, and replayed and saved them
# all with each new one. See journal/bugs/N2270-waking-members-log-grows.md. CONTROL=1 starts it on the right port.
. "${LIB:?}/preamble.bash"
saved() { grep -o '"proposal"' "$1/log.json" | wc -l; }
commit() { grep -oE '"commit": ?[0-9]+' "$1/log.json" | tr -dc 0-9; }
follows() { [ "$(commit sV)" -ge "$(commit sA)" ]; }
witnessed $A $B; origin A; origin B; SIZE=1M; pub rc0; pub rc1; await 30 "$SB" images --check || broken check
stop V; [ "$CONTROL" = 1 ] && at=$V || at=$D
"$SB" witness --listen "$at" --store sV --peers "$V,$A,$B" 2>>V.log &
for move in {1..200}; do
  await 30 "$SB" tag rc$((move % 2)) latest || broken "move $move"
  ((move % 20)) || await 30 follows || broken "the witness does not follow the log"
done
[ "$(saved sV)" -lt 200 ] || wrong "the witness keeps $(saved sV) entries, and an origin $(saved sA)"
right "the witness keeps $(saved sV) entries"
