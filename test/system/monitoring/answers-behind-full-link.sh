#!/usr/bin/env bash
# farm answers although all that the origin sends waits for 6 s in its link's queue, which outlasts any other call's handshake.
# The filler keeps the queue at that length, so that nothing is dropped. If it falls behind, the queue only gets shorter.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
ip addr add 10.9.0.2/24 dev switch || broken address
machine o 10.9.0.1/24
farm 10.9.0.1:7400
origin_on o --listen 10.9.0.1:7400
pub rc1
ip neigh replace 10.9.0.1 dev switch lladdr "$(on o cat /sys/class/net/eth0/address)" nud permanent &&
  ip -n o neigh replace 10.9.0.2 dev eth0 lladdr "$(ip -j link show switch | jq -r '.[0].address')" nud permanent || broken neighbours
on o tc qdisc add dev eth0 root tbf rate 1mbit burst 4kb limit 10mb || broken tc
ip netns exec o python3 -c '
import json, socket, subprocess, time
SO_SNDBUFFORCE = 32
filler = socket.socket(type=socket.SOCK_DGRAM)
filler.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 32 << 20)
while True:
    queued = json.loads(subprocess.check_output("tc -s -j qdisc show dev eth0".split()))[0]["backlog"]
    for _ in range((750_000 - queued) // 1442):
        filler.sendto(bytes(1400), ("10.9.0.2", 9))
    open("full", "w").close()
    time.sleep(0.2)' 2>>filler.log &
wait_for test -e full
exits 0 farm
grep -q '^image rc1: ' said || wrong "the view is not whole: $(cat said)"
right "farm answered after $SECONDS s: $(head -n 1 said)"
