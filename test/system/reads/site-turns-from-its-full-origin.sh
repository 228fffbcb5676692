#!/usr/bin/env bash
# N1704: R3, R17 (promise 4): reads take at most 2 s if each guest has 4.2 MB/s "on the origins' links together". No fault is needed.
# Six guests read at a site whose origin has 64 Mb/s. The other site's origin is unlimited, as near, and stays idle, while reads take about 4 s.
# At 20 Mb/s or less, the hosts go round their own origin in time.
# The cause was that a backed-up origin is passed over only for one of the same site, and that no hedge was due, since hosts
# credited the idle origin with the queue that relays reported of the full one.
# CONTROL=1 puts both origins at the hosts' site. RATE and HOSTS change the set-up.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A SWARMBOOT_KEEP_AWAKE=false; MEMORY=256MiB PROBE=vms
link() { # a machine at 10.9.$1.2, which sends at the rate $2
	unshare --net sleep 300 & local m=$!; PID[net$1]=$m
	wait_for apart $m
	ip link add o$1 type veth peer name eth0 netns $m && ip addr add 10.9.$1.1/24 dev o$1 && ip link set o$1 up &&
		nsenter -n -t $m sh -ec "ip addr add 10.9.$1.2/24 dev eth0; ip link set lo up; ip link set eth0 up; ip route add 10.9.0.0/16 via 10.9.$1.1" || broken network
}
echo 1 >/proc/sys/net/ipv4/ip_forward # in this script's own namespace
link 1; link 2; SWARMBOOT_ORIGINS=10.9.1.2:7000,10.9.2.2:7000
other=paris; [ "$CONTROL" != 1 ] || other=berlin
origins() {
	nsenter -n -t ${PID[net1]} "$SB" origin --listen 10.9.1.2:7000 --store s1 --peers $SWARMBOOT_ORIGINS --site berlin 2>o1.log & PID[o1]=$!
	nsenter -n -t ${PID[net2]} "$SB" origin --listen 10.9.2.2:7000 --store s2 --peers $SWARMBOOT_ORIGINS --site $other 2>o2.log & PID[o2]=$!
}
origins; SIZE=192M pub base; stop o1 o2; origins # so that hosts do not fetch the upload
hosts=$(seq "${HOSTS:-6}") uris=()
for i in $hosts; do "$SB" node --listen 10.9.1.1:$((7100 + i)) --data n$i --site berlin --memory 256MiB --no-keep-awake 2>n$i.log & done
for i in $hosts; do wait_for sb status --data n$i; done
for i in $hosts; do uris+=("$("$SB" attach base --vm v --data n$i 2>said)") || broken attach; done
sleep 1
nsenter -n -t ${PID[net1]} tc qdisc add dev eth0 root tbf rate "${RATE:-64mbit}" burst 32k latency 40ms || broken tc
cat >guests.py <<'X'
import nbd, os, random, select, sys, time
SIZE = 256 << 10
want = open('base.raw', 'rb').read()
places = list(range(len(want) // SIZE)); random.Random(1).shuffle(places)
guests, took = [], []
for uri in sys.argv[1:]:
    guests.append(nbd.NBD()); guests[-1].connect_uri(uri)
start = time.time()
while len(places) >= 16 * len(guests) and len(took) < 4 and time.time() - start < 20:
    reads, began = [(h, nbd.Buffer(SIZE), places.pop() * SIZE) for h in guests for _ in range(16)], time.time()
    for h, b, at in reads: h.aio_pread(b, at, lambda err: 1)
    while busy := [h for h in guests if h.aio_in_flight()]:
        select.select([h.aio_get_fd() for h in busy], [], [], 1)
        for h in busy: h.poll(0)
    took.append(time.time() - began)
    assert all(b.to_bytearray() == want[at:at + SIZE] for _, b, at in reads)
print('the slowest read of each round took', ', '.join('%.2f' % t for t in took), 's')
os._exit(10 if sorted(took)[-2] > 2 else 0)
X
timeout 50 /usr/bin/python3 -u guests.py "${uris[@]}"
code=$?; "$SB" farm | grep -E "^(ORIGIN|10.9)"
case $code in 0) right "every read was on time" ;; 10) wrong "reads were late, although the other origin is sound and idle" ;; *) broken guests ;; esac
