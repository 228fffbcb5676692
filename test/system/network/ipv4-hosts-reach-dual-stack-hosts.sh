#!/usr/bin/env bash
# N2618: R7: six hosts share one IPv4 network, three of them also have IPv6, and the origin's name has both kinds of address. Those three once
# offered only their IPv6 addresses, which the others cannot dial. The origin must send one copy, and `farm` must call no host slow.
# CONTROL=1 gives the origin's name only its IPv4 address.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24 2001:db8::1/64
for i in 1 2 3; do machine h$i 10.0.0.1$i/24 2001:db8::1$i/64; done; for i in 4 5 6; do machine h$i 10.0.0.1$i/24; done
printf '127.0.0.1 localhost\n10.0.0.1 origin\n' >names; [ "$CONTROL" = 1 ] || echo '2001:db8::1 origin' >>names; mount --bind names /etc/hosts || broken names
echo 'origins = ["origin:7400"]' >sb.toml; origin_on o; publish_rc1
for i in 1 2 3 4 5 6; do node_on h$i --rack r1; done
formed h1 h2 h3 h4 h5 h6; storm h1 h2 h3 h4 h5 h6
[ $COPIES -lt 110 ] && ! hosts | grep -qE '\]:7401 slow' && right "the origin sent $COPIES% of the image"
wrong "the origin sent $COPIES% of the image: $(hosts)"
