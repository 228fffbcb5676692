#!/usr/bin/env bash
# N2182, docs/keys.md: "A host that is cut off accepts it until it reaches an origin, and the command lists it as not confirmed".
# It listed no host that had been away for five minutes, or since before the origin's start. CONTROL=1 leaves the restart out.
. "${LIB:?}/preamble.bash"
"$SB" keygen --from k --role publisher --label ci --out ci.key >/dev/null || broken keygen
is_missing() { "$SB" hosts | grep -q missing; }
farm $A; origin A; node 1; pub rc1 --key ci.key; await 20 "$SB" attach rc1 --vm v --data n1 || broken attach
kill -STOP "${PID[1]}"
[ "$CONTROL" = 1 ] || { stop A; origin A; }
await 60 is_missing || broken "the host is not missed"
exits 0 revoke ci
grep -q "not confirmed.*:$((PORT + 5))" said || wrong "the host that still takes the key is not listed: $(cat said)"
right "the host is listed"
