#!/usr/bin/env bash
# X32: B5. In a simulated cold storm each guest has 62 kB/s of the origins' links, as with 10,000 hosts on 10 Gb/s, and reads take over 2 s.
# What one guest alone reads must leave an origin. The farm is scaled down to 400 hosts.
# CONTROL=1 leaves the trigger out.
# Open bug.
. "${LIB:?}/preamble.bash"
mbit=200; [[ $CONTROL == 1 ]] && mbit=5000
result=$("$SB" lab simulate --image gen:30GB --scale 0.02 --hosts 400 --origin-mbit $mbit --round-trip 1600us --attach 80ms --json) || exit 2
python3 - "$result" <<'PY'
import json, sys
try: result = json.loads(sys.argv[1]); worst, copies = result["slowest_read_s"], result["origin_over_distinct"]
except (ValueError, KeyError): sys.exit(2)
print("WRONG: " * (worst > 2) + f"the worst read took {worst:.2f} s, and the origins sent each piece {copies:.2f} times")
sys.exit(worst > 2)
PY
