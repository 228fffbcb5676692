#!/usr/bin/env bash
# N2615: R7 (a piece leaves the origins about once): hosts have a fixed IPv6 address and, as with use_tempaddr=2, a temporary one. They must
# go on sharing once that has expired, by default after a week and here after 14 s.
# CONTROL=1 gives the hosts no temporary addresses.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
has_temporary() { ip -n "$1" -6 addr show temporary -tentative | grep inet6; }
machine o 2001:db8::1/64
for i in 1 2 3; do
  machine h$i
  on h$i sysctl -qw net.ipv6.conf.eth0.{use_tempaddr=$((CONTROL ? 0 : 2)),accept_dad=0,temp_prefered_lft=10,temp_valid_lft=14,max_desync_factor=0} || broken sysctl
done
echo 'origins = ["[2001:db8::1]:7400"]' >sb.toml; origin_on o; publish_rc1
for i in 1 2 3; do ip -n h$i addr add 2001:db8::1$i/64 dev eth0 nodad mngtmpaddr; [ "$CONTROL" = 1 ] || wait_for has_temporary h$i; node_on h$i; done
sleep 20; for i in 1 2 3; do on h$i sysctl -qw net.ipv6.conf.eth0.temp_{prefered,valid}_lft=600; done; sleep 22 # the last temporary addresses stay
storm h1 h2 h3
[ $COPIES -lt 150 ] || wrong "the origin sent $COPIES% of the image to three hosts: $(hosts)"
right "the origin sent $COPIES% of the image"
