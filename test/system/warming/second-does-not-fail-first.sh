#!/usr/bin/env bash
# N2440: a warming that needs equal shares exits 1 if other commands warm the same image meanwhile, although the rack has room.
# Saved rosters give the speeds here. CONTROL=1 runs no other command.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; SIZE=60M pub rc1
for n in 1 2 3 4 5 6; do
  mkdir n$n
  body="[{\"addr\":\"127.0.0.1:$((PORT + 4 + n))\",\"rack\":\"r1\",\"mbit\":$((n <= 3 ? 400000 : 1000))}]"
  python3 -c 'import sys, zlib; b = sys.argv[1]; print("""{"version":1,"crc32":%d,"body":%s}""" % (zlib.crc32(b"1 " + b.encode()), b))' "$body" >n$n/roster.json
  node $n --rack r1 --cache-size 56MiB
done
formed() { "$SB" status --data n6 --json | jq -e '.members == 6'; }
await 15 formed || broken "the rack has not formed"
"$SB" warm rc1 --farm --wait 2>warm.log & first=$!
# Its second order is the one for equal shares. Another command follows that, and each of its next three.
for ((orders = 2; orders <= 8 && !CONTROL; orders += 2)); do
  while kill -0 $first 2>/dev/null && [ "$(grep -c 'passed on a warm' A.log)" -lt $orders ]; do sleep .01; done
  kill -STOP $first 2>/dev/null || break
  "$SB" warm rc1 --farm >other.log 2>&1 || broken "the other warming"
  kill -CONT $first
done
wait $first || wrong "the warming exited $?: $(tail -n 1 warm.log)"
right "the rack is warm"
