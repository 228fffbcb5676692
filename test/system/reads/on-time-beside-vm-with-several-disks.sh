#!/usr/bin/env bash
# N1701: R3, R4 (promise 4): a guest with 16 reads of 256 KiB in flight gets each within 2 s "whatever other guests do"; one that asks for more delays
# only itself. No fault is needed. A host has two VMs and 120 Mb/s, which is 7.5 MB/s for each. One VM reads hard on eight disks (--disk).
# The other VM's reads are late.
# Cause: imagedisk.New makes a piece.Guest for each disk, and boot.Host.Start calls it for each slot. So the scheduler (sched/demand.go, flowOf)
# and every send queue give the VM eight shares of the window and eight reservations.
# CONTROL=1 has that VM send the same reads to one disk. DISKS and RATE change the set-up.
# Runs alone.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A SWARMBOOT_KEEP_AWAKE=false; MEMORY=256MiB PROBE=vms
disks=${DISKS:-8}
unshare --net sleep 300 & far=$!
wait_for apart $far
there() { nsenter -n -t $far "$@"; }
ip link add host type veth peer name eth0 netns $far && ip addr add 10.9.0.1/24 dev host && ip link set host up &&
	there ip addr add 10.9.0.2/24 dev eth0 && there ip link set eth0 up && there ip link set lo up || broken network
SWARMBOOT_ORIGINS=10.9.0.2:7000
nsenter -n -t $far "$SB" origin --listen $SWARMBOOT_ORIGINS --store store 2>origin.log &
SIZE=32M pub quiet; SIZE=384M pub data
there tc qdisc add dev eth0 root tbf rate "${RATE:-120mbit}" burst 128k latency 30ms || broken tc
"$SB" node --listen 10.9.0.1:7001 --data n1 --memory 1GiB --no-keep-awake 2>n1.log &
wait_for sb status --data n1
"$SB" attach quiet --vm modest --data n1 --json >modest.json 2>said || broken attach
"$SB" attach data --vm greedy --data n1 --json $(seq -f '--disk d%g=data' 2 "$disks") >greedy.json 2>said || broken attach
cat >guests.py <<'X'
import json, nbd, os, random, sys, time
SIZE = 256 << 10
def connect(uri):
    h = nbd.NBD(); h.connect_uri(uri); return h
vm = json.load(open('greedy.json')); uris = [d['uri'] for d in [vm] + vm['disks']]
depth = 16 * len(uris)
if os.environ['CONTROL'] == '1': uris = uris[:1]
greedy, modest, want = [connect(u) for u in uris], connect(json.load(open('modest.json'))['uri']), open('quiet.raw', 'rb').read()
places = list(range(1536)); random.Random(1).shuffle(places)
def pump():
    for h in greedy:
        while h.aio_in_flight() < depth // len(greedy) and places: h.aio_pread(nbd.Buffer(SIZE), places.pop() * SIZE, lambda err: 1)
        while h.aio_in_flight() and h.poll(0): pass
start = time.time()
while time.time() - start < 1: pump(); time.sleep(.005)
took = []
for burst in range(3):
    offsets = [(burst * 40 + i) * SIZE for i in range(16)]
    buffers, began = [nbd.Buffer(SIZE) for _ in offsets], time.time()
    for b, at in zip(buffers, offsets): modest.aio_pread(b, at, lambda err: 1)
    while modest.aio_in_flight(): pump(); modest.poll(5)
    took.append(time.time() - began)
    assert all(b.to_bytearray() == want[at:at + SIZE] for b, at in zip(buffers, offsets))
print("the modest VM's 16 reads took", ', '.join('%.2f' % t for t in took), 's')
os._exit(10 if sorted(took)[1] > 2 else 0)
X
timeout 50 /usr/bin/python3 -u guests.py
case $? in 0) right "its reads were on time" ;; 10) wrong "a VM with $disks disks made its neighbour's reads late" ;; *) broken guests ;; esac
