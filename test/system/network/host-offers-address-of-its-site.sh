#!/usr/bin/env bash
# N2617: R7, and deploy.md (hosts fetch from their own site's hosts; every host lists all origins): a site's hosts share a network with their
# origin, and each has a tunnel to another site's origin. None may offer its tunnel's address, which no peer can reach.
# CONTROL=1 gives the hosts only the near origin.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24; machine far; ip -n far addr add 100.64.100.1/32 dev lo
tunnel() { ip -n $1 link add wg0 type veth peer t$2 netns far && ip -n $1 addr add 100.64.$2.2/30 dev wg0 && ip -n far addr add 100.64.$2.1/30 dev t$2 &&
  ip -n far link set t$2 up && ip -n $1 link set wg0 up && ip -n $1 route add 100.64.100.1 via 100.64.$2.1 || broken tunnel; }
tunnel o 9; ip -n far route add 10.0.0.1 via 100.64.9.2
printf '127.0.0.1 localhost\n10.0.0.1 near\n' >names; mount --bind names /etc/hosts || broken names
printf 'origins = %s\npeers = %s\n' '["near:7400", "100.64.100.1:7400"]'{,} >sb.toml
origin_on o --site a; origin_on far --site b; publish_rc1
only=(); [ "$CONTROL" = 0 ] || only=(--origins near:7400)
for i in 1 2 3 4; do machine h$i 10.0.0.1$i/24; tunnel h$i $i; node_on h$i --site a "${only[@]}"; done
formed h1 h2 h3 h4; storm h1 h2 h3 h4
[ $COPIES -lt 150 ] && ! hosts | grep -q 100.64 && right "the site's origin sent $COPIES% of the image"
wrong "the site's origin sent $COPIES% of the image to four hosts: $(hosts)"
