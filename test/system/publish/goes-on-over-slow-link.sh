#!/usr/bin/env bash
# N2221. A publish over a link of 2 Mb/s with a deep queue exits 75, although both origins are up and its bytes keep arriving.
# CONTROL=1 gives the link 50 Mb/s.
. "${LIB:?}/preamble.bash"
ip link set lo mtu 1500 || exit 2
rate=2mbit; [ "$CONTROL" = 1 ] && rate=50mbit
unshare --net sleep 200 & builder=$!
unshare --net sleep 200 & router=$!
wait_for apart $builder; wait_for apart $router
there() { nsenter -n -t $builder "$@"; }
between() { nsenter -n -t $router "$@"; }
# The queue is a router's, since TCP keeps its own machine's short. Reno fills it, whatever this machine's default would do.
ip link add farm type veth peer name out netns $router && between ip link add back type veth peer name eth0 netns $builder &&
  ip addr add 10.9.0.1/24 dev farm && ip link set farm up && ip route add default via 10.9.0.2 &&
  between sh -ec 'ip addr add 10.9.0.2/24 dev out; ip addr add 10.9.1.1/24 dev back; ip link set out up; ip link set back up
    echo 1 >/proc/sys/net/ipv4/ip_forward' &&
  there ip addr add 10.9.1.2/24 dev eth0 && there ip link set eth0 up && there ip route add default via 10.9.1.1 congctl reno &&
  between tc qdisc add dev out root tbf rate $rate burst 64k limit 4m || broken network
A=10.9.0.1:7400 B=10.9.0.1:7401
farm "$A" "$B"; origin A; origin B; pub first
head -c 5M /dev/urandom >next.raw
there "$SB" publish next.raw --format raw --name next --early >said 2>&1
case $? in 0) right "it was published" ;; 75) wrong "$(tail -n 1 said)" ;; *) broken "$(cat said)" ;; esac
