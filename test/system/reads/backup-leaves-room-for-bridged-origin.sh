#!/usr/bin/env bash
# N601: Promise 4. Each origin is in a container, behind a bridge. Four streams of a backup share its machine's card of 250 Mb/s, unseen from the container.
# The origins must keep about the part that TCP would give them, which is some 700 reads in 5 s. The control has no containers.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
plain, outer = machine, {}
def machine(i):  # an origin is in a container, which a bridge joins to its machine's card
    if i > 1 or CONTROL: outer[i] = plain(i); return outer[i]
    inner = plain(i); pid = inner[1].split('/')[2]; outer[i] = plain(i + 2); opid = outer[i][1].split('/')[2]; gw = "02:00:00:00:ff:ff"
    sh(f"ip link set p{i} netns {opid}; ip neigh add {ip(i)} lladdr 02:00:00:00:00:{i:02x} dev p{i+2} nud permanent; ip route add {ip(i)} dev p{i+2} src 10.61.1.1")
    sp.run([*outer[i], "sh", "-ec", f"""ip link add br0 address 02:00:00:00:00:{i+2:02x} type bridge; ip link set p{i} address 02:00:00:00:01:01 master br0 up; ip addr flush eth0; ip link set eth0 master br0; ip link set br0 up
    [ ! -e /proc/sys/net/bridge ] || echo 0 >/proc/sys/net/bridge/bridge-nf-call-iptables
    ip addr add {ip(i+2)}/32 dev br0; ip neigh add 10.61.1.1 lladdr {gw} dev br0 nud permanent; ip route replace 10.61.0.0/16 via 10.61.1.1 dev br0 onlink"""], check=True)
    return inner
two_origins(256); hosts = linked_hosts(8, lambda i: i % 2, "128MiB", "16MiB")
for i in 0, 1: sh(f"{' '.join(outer[i])} tc qdisc add dev eth0 root tbf rate 250mbit burst 64k latency 20ms")
procs.append(sp.Popen([sys.executable, "-c", '''
import socket, threading
def drain(c):
    b = bytearray(1 << 20)
    while c.recv_into(b): pass
s = socket.create_server(("10.61.1.1", 23140))
while True: threading.Thread(target=drain, args=(s.accept()[0],)).start()'''], stderr=sp.DEVNULL)); until(lambda: sp.getoutput("ss -Hltn sport = 23140"))
for i in (0, 1) * 4: procs.append(sp.Popen([*outer[i], sys.executable, "-c", '''
import socket
s = socket.socket(); s.setsockopt(6, socket.TCP_CONGESTION, b"bbr"); s.connect(("10.61.1.1", 23140))
while True: s.sendall(bytes(1 << 20))'''], stderr=sp.DEVNULL))
time.sleep(1); took, _ = load(own_shares([Disk("rc1", "vm", f"n{i}") for i in hosts], 256), 5)
text = f"the guests made {len(took)} reads, and the worst took {max(took)[0]:.2f} s"
wrong(text) if len(took) < 500 else right(text)
PY
