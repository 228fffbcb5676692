#!/usr/bin/env bash
# N1446: while a slow `publish --store` runs on B's store, B goes down, and `publish --min-origins 1` gives the same name to other bytes.
# Only one of them may succeed, and the name must keep that one's bytes.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub first; head -c 4M /dev/urandom >other.raw; mkfifo input
"$SB" publish - --size 4MiB --format raw --name rc1 --store sB <input >/dev/null 2>publish.log & slow=$!
exec 3>input; head -c 1M other.raw >&3 || broken "the slow publish ended early"
stop B; pub rc1 --min-origins 1; tail -c 3M other.raw >&3; exec 3>&-
wait $slow && wrong "both publishes exited 0"
origin B; await 30 "$SB" images --check || wrong "the origins do not come into step"
exits 1 publish other.raw --name rc1 --store sB
node 1 --origins $B
same rc1.raw "$("$SB" attach rc1 --vm v --data n1)" || wrong "rc1 has lost its bytes"
right "refused: $(cat publish.log)"
