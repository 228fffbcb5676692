#!/usr/bin/env bash
# N807: one origin is off. The other loses its disk, and starts with only its own address in --peers. It must not begin a farm of its own, in
# which a used name is free.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc1
stop A B; rm -r sA; origin A --peers $A; head -c 4M /dev/urandom >other.raw
exits 75 publish other.raw --name rc1 --to $A
grep -q "begin a new farm" said || wrong "the refusal has another cause: $(cat said)"
stop A; origin A; origin B; await 30 "$SB" images --check || wrong "the origin does not rejoin"
node 1 --origins $A
same rc1.raw "$("$SB" attach rc1 --vm v --data n1)" || wrong "rc1 has other bytes than were first published"
right "the name kept its bytes"
