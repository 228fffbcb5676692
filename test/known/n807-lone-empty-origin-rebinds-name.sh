#!/bin/bash
# C1 (what is left of N807): one origin is off. The other loses its disk, and starts with only its own address in --peers. While no host
# calls it, it gives a used name to other bytes, and a new host gets those with no warning.
# Cause: that is also how a farm of one origin begins. CONTROL=1 leaves both origins in --peers. Usage: $0 PATH_TO_SWARMBOOT.
PORT=29870
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/farm.bash"
farm "$A" "$B"; origin A; origin B; pub rc1
stop A B; rm -rf sA
if [ "$CONTROL" = 1 ]; then origin A; else origin A --peers "$A"; fi
head -c 4M /dev/urandom >other.raw
"$SB" publish other.raw --format raw --name rc1 --to "$A" 2>publish.log || right "refused: $(tail -n 1 publish.log)"
node 1 --origins "$A"
uri=$("$SB" attach rc1 --vm v --data n1 2>attach.log) || broken attach
same other.raw "$uri" || broken "reading rc1"
wrong "rc1 has other bytes than were first published, and attach said: '$(cat attach.log)'"
