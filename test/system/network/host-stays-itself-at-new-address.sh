#!/usr/bin/env bash
# N3101: one host's lease changes under a guest. Another's node starts with no address, gets its old lease, and then a new one.
# Each stays one host: the hosts go on sharing, none is missing, and gc waits for nobody. CONTROL=1 changes no address.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24; echo 'origins = ["10.0.0.1:7400"]' >sb.toml; origin_on o; publish_rc1
lease() { ip -n "$1" addr add "10.0.0.$2/24" dev eth0 valid_lft 600 preferred_lft 600 || broken lease; }
unplug() { ip -n "$1" addr flush dev eth0 || broken unplug; }
for i in 1 2 3; do machine h$i; lease h$i 1$i; node_on h$i; PID[$i]=$!; done
formed h1 h2 h3; before=$(sent); uri=$("$SB" attach rc1 --vm vm --data h1) || broken attach
tens=$((2 - CONTROL))
unplug h1; lease h1 ${tens}1
stop 2; unplug h2; node_on h2; lease h2 12
wait_for grep "network has changed" h2.log; unplug h2; lease h2 ${tens}2
moved() { [ "$(on o "$SB" hosts | awk 'NR > 1 { printf "%s ", $2 }' | tr ' ' '\n' | sort | xargs)" = "$(printf '10.0.0.%s:7401\n' ${tens}1 ${tens}2 13 | sort | xargs)" ]; }
await 30 moved || wrong "the farm lists $(hosts)"
formed h1 h2 h3; storm h1 h2 h3; COPIES=$((($(sent) - before) * 100 / (32 << 20))) # the hosts may have filled themselves before the storm
same rc1.raw "$uri" || wrong "the guest's disk has changed"
[ $COPIES -lt 150 ] || wrong "the origin sent $COPIES% of the image"
"$SB" detach vm --data h1 >/dev/null && on o "$SB" rm rc1 >/dev/null || broken rm
freed() { on o "$SB" gc --grace 0 >gc.log 2>&1 && [ ! -e s-o/images/rc1.json ]; }
await 20 freed || wrong "gc says: $(tail -n 2 gc.log)"
right "the hosts are $(hosts)and the origin sent $COPIES% of the image"
