#!/usr/bin/env bash
# X130: three hosts of a rack of six claim links of 400 Gb/s, here by their saved rosters, and the others then serve nothing.
# CONTROL=1 has only two do so.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A
for n in 1 2 3 4 5 6; do
  mkdir n$n
  python3 - "127.0.0.1:$((PORT + 4 + n))" $((n <= 3 - CONTROL ? 400000 : 1000)) >n$n/roster.json <<'PY'
import json, sys, zlib
body = json.dumps([{"addr": sys.argv[1], "rack": "r1", "mbit": int(sys.argv[2])}])
print('{"version":1,"crc32":%d,"body":%s}' % (zlib.crc32(b"1 " + body.encode()), body))
PY
  node $n --rack r1
done
sixth() { "$SB" status --data n6 --json | jq -e "$1"; }
await 15 sixth '.members == 6' || broken "the rack has not formed"
sixth '(.share // 0) > 0' >/dev/null || wrong "an honest host serves none of its rack's pieces"
right "an honest host keeps a share"
