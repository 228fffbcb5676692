#!/usr/bin/env bash
# X28: B5, R3. Five hosts have one guest each, with 16 reads of 256 KiB in flight. A link beyond each origin's own network card gives each guest
# 4.2 MB/s, twice what the bytes need for 2 s. The origin cannot see that link, so the hosts must keep its queue short.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
two_origins(512); hosts = linked_hosts(5, lambda i: i % 2)
for i in 0, 1: sh(f"ip link add f{i} type ifb; ip link set f{i} up; tc qdisc add dev f{i} root tbf rate {os.environ.get('RATE','84mbit')} burst 64k latency 20ms")
for h in () if CONTROL else hosts:
    sh(f"tc qdisc add dev p{h} clsact")
    for i in 0, 1: sh(f"tc filter add dev p{h} egress protocol ip u32 match ip src {ip(i)}/32 action mirred egress redirect dev f{i}")
judge(*load(own_shares([Disk("rc1", "vm", f"n{i}") for i in hosts], 512), 15))
PY
