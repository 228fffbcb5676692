#!/usr/bin/env bash
# X5: rc1 is published with --min-origins 1 while B is down, and A then loses its disk. A pair must refuse that publish. With a witness
# the name must stay taken, although no copy of its image is left, and the same publish must mend it.
. "${LIB:?}/preamble.bash"
head -c 4M /dev/urandom >rc1.raw; head -c 4M /dev/urandom >other.raw
farm $A $B; origin A; origin B; pub rc0; stop B
exits 75 publish rc1.raw --name rc1 --min-origins 1
grep -q "swarmboot witness" said || wrong "the refusal names no cure: $(cat said)"
origin B; await 30 "$SB" images --check || broken check
"$SB" images | grep rc1 && wrong "the refused publish was made"

stop A B; rm -r sA sB; witnessed $A $B; origin A; origin B; pub rc0; stop B; pub rc1 --min-origins 1
stop A; rm -r sA; origin A; origin B; pub rc2
exits 1 publish other.raw --name rc1
grep -q "rc1 has the digest" said || wrong "the name is not taken: $(cat said)"
"$SB" images --check >/dev/null 2>&1 && wrong "the check passes with no copy of rc1"
pub rc1; node 1
same rc1.raw "$("$SB" attach rc1 --vm v --data n1)" || wrong "the same publish did not mend rc1"
right "the name kept its bytes"
