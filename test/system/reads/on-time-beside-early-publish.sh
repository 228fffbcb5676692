#!/usr/bin/env bash
# N1610: Promise 4 (B5, R3): with the origins up and no host failed, every read of a safe image takes at most 2 s, "whatever other guests do".
# While guests boot an image that `publish --early` is uploading over a slow link, a guest of ANOTHER, safe image waits many seconds
# for pieces that both origins have. With PAUSE=1 the link is fast and the publisher is suspended, and the other guest waits likewise.
# Cause: internal/swarm/link/disk.go, Client.pull keeps its item parked while it waits for the publisher, even after a Cancel. With
# sendqueue.MaxParked (32) such items, Link.nextLine gives that host nothing else, of any image.
# Runs alone.
. "${LIB:?}/preamble.bash"
origins=10.9.0.1:7400,10.9.0.1:7402
export SWARMBOOT_ORIGINS=$origins
unshare --net sleep 200 & builder=$!
wait_for apart $builder
there() { nsenter -n -t $builder "$@"; }
rate=${RATE:-10mbit}; [ -n "${PAUSE:-}" ] && rate=100mbit
ip link add farm type veth peer name eth0 netns $builder && ip addr add 10.9.0.1/24 dev farm && ip link set farm up &&
	there ip addr add 10.9.0.2/24 dev eth0 && there ip link set eth0 up &&
	there tc qdisc add dev eth0 root tbf rate $rate burst 64k latency 50ms || broken network
for port in 7400 7402; do
	"$SB" origin --store store$port --listen 10.9.0.1:$port --peers $origins 2>origin$port.log &
done
for h in 1 2 3 4; do
	"$SB" node --data host$h --listen 10.9.0.1:750$h --rack r1 --memory 256MiB --no-keep-awake 2>host$h.log &
done
head -c 128M /dev/urandom >stable.raw
head -c 128M /dev/urandom >next.raw
await 30 "$SB" publish stable.raw --format raw --name stable || broken "publish stable"
# Hosts fetch a copy of each upload. These ones have since evicted it.
sleep 2; rm -rf host?/cache; sleep 2

nsenter -n -t $builder "$SB" publish next.raw --format raw --name next --early 2>publish.log >/dev/null & publisher=$!
await 30 grep -q '^bootable ' publish.log || broken "publish next: $(cat publish.log)"
if [ "$CONTROL" = 1 ]; then # the same guests, once the upload has ended
	there tc qdisc del dev eth0 root && wait $publisher || broken "publish next: $(cat publish.log)"
	sleep 2; rm -rf host?/cache; sleep 2
fi
victim=$("$SB" attach stable --vm old --data host1 2>/dev/null) || broken attach
others=()
for h in 1 2 3 4; do for vm in a b; do
	others+=("$("$SB" attach next --vm $vm --data host$h 2>/dev/null)") || broken attach
done; done
[ -n "${PAUSE:-}" ] && kill -STOP $publisher

cat >guests.py <<'PY'
import nbd, sys, time
SIZE, DEPTH = 256 << 10, 16
def connect(uri):
    h = nbd.NBD(); h.connect_uri(uri); return h
want = open('stable.raw', 'rb').read()
victim, others = connect(sys.argv[1]), [[connect(u), i * (16 << 20)] for i, u in enumerate(sys.argv[2:])]
def pump():  # each guest of the early image keeps 16 reads in flight
    for o in others:
        while o[0].aio_in_flight() < DEPTH:
            o[0].aio_pread(nbd.Buffer(SIZE), o[1] % len(want), lambda err: 1); o[1] += SIZE
        o[0].poll(0)
start = time.time()
while time.time() - start < 1: pump(); time.sleep(.01)
worst = 0
for burst in range(6):
    offsets = [(burst * DEPTH + i) * 5 * SIZE for i in range(DEPTH)]
    buffers, began = [nbd.Buffer(SIZE) for _ in offsets], time.time()
    for b, at in zip(buffers, offsets): victim.aio_pread(b, at, lambda err: 1)
    while victim.aio_in_flight() and time.time() - began < 20: pump(); victim.poll(5)
    took = time.time() - began
    print('16 reads of the safe image took %.2f s' % took)
    worst = max(worst, took)
    if victim.aio_in_flight() or time.time() - start > 20: break
    assert all(b.to_bytearray() == want[at:at + SIZE] for b, at in zip(buffers, offsets))
if worst > 2:
    print('WRONG: a read of a safe image took %.1f s, with both origins and all hosts up' % worst)
    sys.exit(10)
PY
/usr/bin/python3 guests.py "$victim" "${others[@]}"
case $? in 0) echo ok ;; 10) exit 1 ;; *) broken guests ;; esac
