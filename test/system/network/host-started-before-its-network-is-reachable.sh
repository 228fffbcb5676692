#!/usr/bin/env bash
# N2616: hosts share pieces without --advertise. Two nodes start while their machines have only Docker's bridge, and the network comes
# up afterwards. They must not go on offering the bridge's address, which no other host can reach.
# CONTROL=1 brings the network up first.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24; printf 'origins = ["10.0.0.1:7400"]\n' >sb.toml
origin_on o; publish_rc1
network() { ip -n "h$1" addr add "10.0.0.1$1/24" dev eth0 || broken address; }
for i in 1 2; do
  machine h$i
  ip -n h$i link add docker0 type bridge && ip -n h$i addr add 172.1$i.0.1/16 dev docker0 && ip -n h$i link set docker0 up || broken bridge
  [ "$CONTROL" = 0 ] || network $i
  node_on h$i --rack r1
  [ "$CONTROL" = 1 ] || network $i
done
formed h1 h2
reachable() { hosts | grep -q '10.0.0.11:.* 10.0.0.12:'; }
await 20 reachable || wrong "the hosts offer addresses that no other can reach: $(hosts)"
right "the hosts offer their addresses on the network"
