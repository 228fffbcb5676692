#!/usr/bin/env bash
# N2618: three hosts check in, and one advertises a port on which nobody listens. `farm` must say so, and not call it slow.
# Another offers IPv6 first, as it does if that is all that its origin has, and the host without IPv6 must reach it all the same.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24 2001:db8::1/64; machine h1 10.0.0.11/24 2001:db8::11/64; machine h2 10.0.0.12/24; machine h3 10.0.0.13/24
echo 'origins = ["10.0.0.1:7400"]' >sb.toml; origin_on o; publish_rc1
node_on h1 --rack r1 --origins '[2001:db8::1]:7400'; node_on h2 --rack r1; formed h1 h2; storm h1 h2
hosts | grep -q '2001:db8::11' || broken "the first host offers IPv4 first"
[ $COPIES -lt 150 ] || wrong "the origin sent $COPIES% of the image to hosts of two families"
node_on h3 --rack r1 --advertise 10.0.0.13:9
named() { on o "$SB" farm >farm.log; grep -q '0 of them slow.*1 unreachable' farm.log && grep -q '10.0.0.13:9 .*cannot connect' farm.log; }
await 30 named || wrong "farm says: $(cat farm.log)"
right "the origin sent $COPIES% of the image, and farm names the host that cannot be dialled"
