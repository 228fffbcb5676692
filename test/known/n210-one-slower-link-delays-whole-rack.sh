#!/bin/bash
# Runs alone.
# Shows only sometimes.
# B5, R3, R9. Nothing fails, and both origins are up with no limit on their links. One host of six has no guest and a link of 100 Mb/s, as after a bad
# negotiation. Guests on the other hosts, whose links have no limit, have waited over 2 s for reads on a busy machine.
# Cause: the slow host relays a sixth of the rack's pieces, and each of those takes up to 0.6 s.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/reads.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
two_origins(512); hosts = linked_hosts(6, lambda i: 0, cache="32MiB")
if not CONTROL: limit(hosts[0], "100mbit")
judge(*load(own_orders([Disk("rc1", f"vm{k}", f"n{i}") for i in hosts[1:] for k in range(4)], 512), 15, think=.02))
PY
