#!/usr/bin/env bash
# N3102: a host loses the address from which it has dialled its origin. Nothing more leaves on that link, and TCP retransmits nothing,
# so the node took the origin for slow, and a read waited for most of a minute. CONTROL=1 leaves the address.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24; machine h1 10.0.0.11/24; echo 'origins = ["10.0.0.1:7400"]' >sb.toml; origin_on o; publish_rc1
node_on h1 --advertise 10.0.0.21 --background-rate 1kB; uri=$("$SB" attach rc1 --vm vm --data h1) || broken attach
qemu-io -f raw -r "$uri" -c 'read 0 4k' >/dev/null || broken read
[ "$CONTROL" = 1 ] || ip -n h1 addr flush dev eth0 || broken unplug
ip -n h1 addr add 10.0.0.21/24 dev eth0 || broken address
timeout -s KILL 25 qemu-io -f raw -r "$uri" -c 'read 30M 4k' >read.log || wrong "the read is still waiting after 25 s"
right "$(tail -n 1 read.log)"
