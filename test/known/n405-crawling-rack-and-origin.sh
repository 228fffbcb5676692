#!/bin/bash
# Runs alone.
# Shows only sometimes.
# B5, R3. What is left of N400. Of 30 hosts in racks of four, three in one rack receive at 2 Mb/s, and one origin sends at 2 Mb/s. The other
# origin is idle, and no other link has a limit. The only guest, on that rack's healthy host, reads 5 MB/s with at most 16 reads of 256 KiB in flight.
# In about half of the runs, ten or more of its reads take 2 to 4.5 s. The control leaves the hosts' links alone. 352526e has it too, with 6.5 s.
# Suspected cause: the crawling relays are most of this host's witnesses, and more than a tenth of its row, so hearsay (internal/swarm/sched/hearsay.go) takes
# their waits for the origins' queues. A trial build without hearsay had 2.2 to 2.5 s in three runs, which the spread could explain. The rest is not traced; the deadline asks the crawling origin first, as in N401.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/reads.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
two_origins(256); hosts = linked_hosts(30, lambda i: (i - 10) // 4, memory="128MiB", cache="64MiB")
disk = Disk("rc1", "vm", f"n{hosts[3]}")
for i in () if CONTROL else hosts[:3]: limit(i, "2mbit", burst="16k", outward=False)
limit(0, "2mbit", burst="16k", inward=False)
judge(*load(own_orders([disk], 256), 15, rate=5e6))
PY
