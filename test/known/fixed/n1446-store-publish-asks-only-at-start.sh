#!/bin/bash
# I1, and origins, Publishing into a store (only "if none answers" can a name be reused): origin B is down. While a slow `publish --store` runs on its
# store, `publish --min-origins 1` gives the same name to other bytes. A answers throughout, and both exit 0. Once B is back, the name is disputed.
# Cause: the origins are asked only once, before the long work.
# CONTROL=1 has the other publish end first. Usage: $0 PATH_TO_SWARMBOOT.
PORT=29440
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/../farm.bash"
farm "$A" "$B"; origin A; origin B; pub first; stop B; head -c 4M /dev/urandom >other.raw
[ "$CONTROL" = 1 ] && pub rc1 --min-origins 1
{ head -c 1M other.raw; sleep 1; [ "$CONTROL" = 1 ] || pub rc1 --min-origins 1; tail -c 3M other.raw; } |
  "$SB" publish - --size 4MiB --format raw --name rc1 --store sB >/dev/null 2>publish.log
grep -q "already names other bytes" publish.log && right "refused: $(cat publish.log)"
origin B; node 1; sleep 2
"$SB" attach rc1 --vm v --data n1 >/dev/null 2>attach.log && broken "the name works"
wrong "$(cat attach.log)"
