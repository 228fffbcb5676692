#!/usr/bin/env bash
# Usage: link.sh MEGABYTES MBIT
# Prints the seconds that plain TCP needs for so many bytes, over a link that is shaped like those of the other benchmarks.
# That is the floor of an upload. Needs root, jq, python3 and iproute2. Run it in a network namespace of its own.
BIN=unused
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

ip netns add "sender$$"
trap 'ip netns delete "sender$$"; finish' EXIT
ip link add "sink$$" up type veth peer name eth0 netns "sender$$"
ip address add 10.87.0.1/24 dev "sink$$"
ip -n "sender$$" address add 10.87.0.2/24 dev eth0
ip -n "sender$$" link set eth0 up
tc -n "sender$$" qdisc add dev eth0 root tbf rate "$2mbit" burst $(($2 * 250)) latency 20ms

python3 -c '
import socket
listener = socket.create_server(("10.87.0.1", 27400))
while True:
    with listener.accept()[0] as sender:
        while sender.recv(1 << 20):
            pass' &

# send BYTES returns once they have all been read.
send() {
	nsenter "--net=/run/netns/sender$$" python3 -c '
import socket, sys, time
sink, began = socket.create_connection(("10.87.0.1", 27400)), time.monotonic()
sink.sendall(bytes(int(sys.argv[1])))
sink.shutdown(socket.SHUT_WR)
sink.recv(1)
print(f"{time.monotonic() - began:.2f} s")' "$1"
}

await send 0
for _ in $(runs); do send "$1"000000; done
ip link delete "sink$$"
