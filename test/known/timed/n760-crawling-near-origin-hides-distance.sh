#!/bin/bash
# Runs alone.
# Promise 4. One origin is in the hosts' site and the other 120 ms away. The near one crawls at 2 Mb/s, and still answers pings.
# Eleven guests of one host each have 16 reads of 256 KiB in flight. The control kills the near origin instead. Needs /dev/net/tun.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../reads.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
LINE = '''
import collections, contextlib, fcntl, os, select, struct, time
with contextlib.suppress(PermissionError): os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # a cable waits for no processor
fd, line = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), collections.deque(); fcntl.ioctl(fd, 0x400454ca, struct.pack("16sH", b"far", 0x1001))
while True:
    select.select([fd], [], [], max(0, line[0][0] - time.time()) if line else None)
    try:
        for _ in range(64): line.append((time.time() + .12, os.read(fd, 65536)))
    except BlockingIOError: pass
    while line and line[0][0] <= time.time(): os.write(fd, line.popleft()[1])
'''
sh("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter >/dev/null; ip tuntap add far mode tun; ip link set far mtu 9000 txqueuelen 10000 up; ip route add default dev far table 7; ip rule add iif p1 lookup 7")
procs.append(sp.Popen([sys.executable, "-c", LINE])); plain = machine
def machine(i): n = plain(i); sh(f"ip link set p{i} mtu 9000; {' '.join(n)} ip link set eth0 mtu 9000"); return n
two_origins(256); linked_hosts(4, lambda i: 0); disks = [Disk("rc1", f"vm{k}", "n10") for k in range(11)]; time.sleep(2)
next(p for p in procs if "s0" in p.args).kill() if CONTROL else limit(0, "2mbit", inward=False)
judge(*load(own_shares(disks, 256), 6))
PY
