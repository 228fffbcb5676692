#!/usr/bin/env bash
# N3303: while `drain ADDRESS --leave` waits for a guest, its host swaps addresses with one that is already drained. The command must
# stay with its own host, and leave the other in the farm. CONTROL=1 changes no address.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24; echo 'origins = ["10.0.0.1:7400"]' >sb.toml; origin_on o; publish_rc1
for i in 1 2; do machine h$i 10.0.0.1$i/24; node_on h$i; done
formed h1 h2; sb attach rc1 --vm vm --data h1 && sb drain --data h2 || broken drain
ip netns exec o "$SB" drain 10.0.0.11:7401 --leave >drain.log 2>&1 & command=$!
wait_for grep "waiting for VMs" drain.log
if [ "$CONTROL" != 1 ]; then
  # Each takes a new address in turn, so that none is ever on two machines.
  for step in 1:13 2:11 1:12; do
    host=h${step%:*} address=10.0.0.${step#*:}
    ip -n "$host" addr flush dev eth0 && ip -n "$host" addr add "$address/24" dev eth0 && ip -n o neigh flush all || broken address
    wait_for grep "network has changed.* addr=$address:" "$host.log"
  done
  settled() { ended $command || on o "$SB" hosts | grep ' 10.0.0.12:7401 .* draining'; }
  wait_for settled
fi
ended $command && wrong "the guest still runs, and the command has ended with: $(tail -n 1 drain.log)"
sb detach vm --data h1 || broken detach
await 60 ended $command && wait $command || wrong "the command says: $(tail -n 1 drain.log)"
grep -q '"left"' h1/host.json && ! grep -q '"left"' h2/host.json || wrong "the wrong host has left"
right "the command has stayed with its host"
