#!/usr/bin/env bash
# X29: B5, R3. Ten hosts have links of 5 MB/s, and nine have a guest with 16 reads of 256 KiB in flight. The tenth host and one of the two origins
# crawl, at 2 Mb/s. Some reads on the healthy hosts take up to 3 s: a piece meets both faults in turn. The control has links of 20 MB/s.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
two_origins(512); hosts = linked_hosts(10, lambda i: i % 2)
for i in hosts: limit(i, "160mbit" if CONTROL else "40mbit")
disks = [Disk("rc1", "vm", f"n{i}") for i in hosts[1:]]
for i in 0, hosts[0]: limit(i, "2mbit")
judge(*load(own_orders(disks, 512), 15))
PY
