#!/usr/bin/env bash
# X150: shares follow hosts' speeds and not their caches, so a warming fails although the rack has room. Saved rosters give the speeds here.
# CONTROL=1 has all hosts equally fast.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; SIZE=60M pub rc1
for n in 1 2 3 4 5 6; do
  mkdir n$n
  body="[{\"addr\":\"127.0.0.1:$((PORT + 4 + n))\",\"rack\":\"r1\",\"mbit\":$((n <= 3 || CONTROL ? 400000 : 1000))}]"
  python3 -c 'import sys, zlib; b = sys.argv[1]; print("""{"version":1,"crc32":%d,"body":%s}""" % (zlib.crc32(b"1 " + b.encode()), b))' "$body" >n$n/roster.json
  node $n --rack r1 --cache-size 56MiB
done
formed() { "$SB" status --data n6 --json | jq -e '.members == 6'; }
await 15 formed || broken "the rack has not formed"
"$SB" warm rc1 --farm --wait 2>warm.log || wrong "$(tail -n 1 warm.log)"
uri=$("$SB" attach rc1 --vm guest --data n1) || broken attach
stop A
same rc1.raw "$uri" || wrong "the warm rack cannot read the image without its origin"
right "the rack is warm, and holds the whole image"
