#!/usr/bin/env bash
# N1782, promise 6: under --warm the origins move tags once they have warmed the hosts. A host that reaches only one origin fails
# to warm. publish exits 75 and says that no tag moves, and seconds later the other origin moves it.
# Cause: Origin.finishWarming asks only its own hosts. CONTROL=1 lets that host reach both origins.
. "${LIB:?}/preamble.bash"
only=(--origins "$A"); [ "$CONTROL" = 1 ] && only=()
farm $A $B; origin A; origin B; pub rc1 --tag latest; node 1; node 2 --cache-size 16MiB "${only[@]}"
head -c 64M /dev/urandom >rc2.raw
"$SB" publish rc2.raw --force-raw --name rc2 --tag latest --warm >publish.log 2>&1
grep -q 'warming failed' publish.log || broken "no host failed"
await 45 grep -qE 'failed to warm|finished a publish' B.log || broken "the second origin has not tried to warm"
"$SB" tags latest | grep -q rc2 && wrong "the tag has moved, though a host has failed to warm its image"
right "the tag waits"
