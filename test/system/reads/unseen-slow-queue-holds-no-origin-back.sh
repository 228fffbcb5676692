#!/usr/bin/env bash
# N1100: Promise 4. Each origin reaches two idle hosts of 20 by a second card of 2 Mb/s, which a firewall's mark picks. The kernel's answer about a route
# knows no marks, so the origin takes both cards for one. That must not hold the healthy hosts back. The control puts the same limit beyond the origins.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
two_origins(256); hosts = linked_hosts(20, lambda i: i % 2, "128MiB", "16MiB"); slow, gw = hosts[18:], "02:00:00:00:ff:ff"
def on(i, *lines): sp.run([*ns[i], "sh", "-ec", "; ".join(lines)], check=True)
for i in 0, 1:
    if CONTROL: sh(f"tc qdisc add dev p{slow[i]} root tbf rate 2mbit burst 16k latency 500ms"); continue
    sh(f"ip link add name q{i} address {gw} type veth peer name eth1 netns {ns[i][1].split('/')[2]}; ip link set dev q{i} up; echo 0 >/proc/sys/net/ipv4/conf/q{i}/rp_filter")
    on(i, "ip link set eth1 up", f"ip neigh add 10.61.1.1 lladdr {gw} dev eth1 nud permanent", "tc qdisc add dev eth1 root tbf rate 2mbit burst 16k latency 500ms",
       "ip route add default via 10.61.1.1 dev eth1 onlink table 7", "ip rule add fwmark 7 table 7",
       "nft add table ip marks", "nft 'add chain ip marks out { type route hook output priority mangle; }'",
       *(f"nft add rule ip marks out ip daddr {ip(h)} meta mark set 7" for h in slow))
judge(*load(own_shares([Disk("rc1", "vm", f"n{i}") for i in hosts[:6]], 256), 8, rate=5e6))
PY
