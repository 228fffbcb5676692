#!/usr/bin/env bash
# X9: an origin's disk is replaced, and while no origin runs, `publish --store` gives a name of the farm to other bytes. It must be refused
# where `origins` names the farm. Where nothing does, the folder only proposes the name, and the farm keeps its own image under it.
. "${LIB:?}/preamble.bash"
head -c 4M /dev/urandom >other.raw
farm $A $B; origin A; origin B; pub rc1; pub rc0; node 1; exits 0 run rc0 -- true; stop A B; rm -r sB
exits 75 publish other.raw --name rc1 --store sB
exits 0 publish other.raw --name rc1 --store sB --origins none
origin B
"$SB" attach rc1 --stale-ok --vm alone >/dev/null 2>&1 && wrong "an origin with no log answered a host of the farm"
origin A; await 30 sh -c '"$0" images | grep rc1.conflict-' "$SB" && await 30 "$SB" images --check || wrong "the origins do not come into step"
for origin in $A $B; do stop 1; rm -r n1; node 1 --origins $origin
  same rc1.raw "$("$SB" attach rc1 --vm v)" || wrong "$origin does not give the first bytes as rc1"
done
same other.raw "$("$SB" attach "$("$SB" images | grep -o 'rc1.conflict-[0-9a-f]*')" --vm w)" || wrong "the other bytes are lost"
right "the name kept its bytes"
