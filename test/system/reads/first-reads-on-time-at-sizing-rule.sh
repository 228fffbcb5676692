#!/usr/bin/env bash
# N209: B5, R3 (P4: every read takes at most 2 s if each guest has 5 MB/s on its host's link). Nothing fails, and the origins' links have no limit.
# Eight hosts in two racks have one guest each, and links of just 5 MB/s each way. Each guest keeps 16 reads of 256 KiB in flight, in an order
# of its own. The worst read takes about 2 s, and now and then more. In the control, the links have no limit.
# Cause: the full links drop packets, and a connection between two hosts can then stand still for half a second.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
two_origins(512); hosts = linked_hosts(8, lambda i: i % 2)
for i in () if CONTROL else hosts: limit(i, "40mbit")
judge(*load(own_orders([Disk("rc1", "vm", f"n{i}") for i in hosts], 512), 15))
PY
