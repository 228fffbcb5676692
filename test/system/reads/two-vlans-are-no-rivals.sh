#!/usr/bin/env bash
# N1105: Promise 4. Each origin reaches its two racks by two virtual interfaces (macvlans, standing for VLANs) of one card, which no other program uses.
# The cards give each of eight guests 4.3 MB/s, so they must be paced as one. The control reaches both racks by one interface.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
two_origins(512); hosts = linked_hosts(8, lambda i: i % 2, "128MiB", "16MiB")
for i in 0, 1:
    lines = [f"ip link add link eth0 name v{v} type macvlan; ip link set v{v} addrgenmode none up; ip neigh add 10.61.1.1 lladdr 02:00:00:00:ff:ff dev v{v} nud permanent" for v in (0, 1)]
    lines += [f"ip route add {ip(h)} via 10.61.1.1 dev v{0 if CONTROL else h % 2} onlink src {ip(i)}" for h in hosts]
    sp.run([*ns[i], "sh", "-ec", "; ".join(lines) + "; tc qdisc add dev eth0 root tbf rate 138mbit burst 64k latency 20ms"], check=True)
judge(*load(own_shares([Disk("rc1", "vm", f"n{i}") for i in hosts], 512), 12))
PY
