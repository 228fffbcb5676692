#!/usr/bin/env bash
# N1600: K13, K10: "Once its key has expired or is revoked, an origin counts as down", and `revoke` names it as "shut out".
# An origin whose key file was replaced without a restart goes on voting after `revoke --force` of its present label. With the witness
# dead, it and the other origin still make a majority, and a tag moves. So it also goes on getting the farm's log.
# Cause: platform/keys/ring.go follow takes the new key but leaves the old key's connections open, and watch.go checks only the other side's key.
# CONTROL=1 starts the origin with the second key.
. "${LIB:?}/preamble.bash"
farm_with_witness $A $B
for label in first second others; do "$SB" keygen --from k --role origin --label $label --out $label.key >/dev/null || broken keygen; done
[ "$CONTROL" = 1 ] && cp second.key a.key || cp first.key a.key
origin A --key a.key; origin B --key others.key; witness --key others.key; pub rc1
sleep 3; mv second.key a.key; sleep 5 # a daemon reads its key file again once a second has passed
"$SB" revoke second --force >revoke.log 2>&1 || broken revoke
sleep 8 # the time that the farm has to shut it out
await 15 "$SB" tag rc1 before || broken "a change with the witness"
stop V; sleep 6
timeout 30 "$SB" tag rc1 after >tag.log 2>&1 &&
  wrong "revoke said \"$(grep 'shut out' revoke.log)\", and 14 s later that origin's vote carried a change"
right "the origin counts as down"
