# shellcheck shell=bash
# For the scripts about hosts' addresses: machines on one switch, whose daemons choose their own addresses. The first origin's is o.
mount --mkdir -t tmpfs none /run/netns && ip link add switch type bridge && ip link set switch up || broken network
on() { ip netns exec "$@"; }
machine() { # NAME ADDRESS...
  local address flags
  ip netns add "$1" && ip link add "v$1" type veth peer eth0 netns "$1" && ip link set "v$1" master switch up &&
    ip -n "$1" link set lo up && ip -n "$1" link set eth0 up || broken network
  for address in "${@:2}"; do
    flags=(); [[ $address != *:* ]] || flags=(nodad)
    ip -n "$1" addr add "$address" dev eth0 "${flags[@]}" || broken address
  done
}
origin_on() { ip netns exec "$1" "$SB" origin --store "s-$1" "${@:2}" 2>>"$1.log" & }
node_on() { ip netns exec "$1" "$SB" node --data "$W/$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"$1.log" & wait_for "$SB" status --data "$1"; }
publish_rc1() { head -c 32M /dev/urandom >rc1.raw; wait_for on o "$SB" publish rc1.raw --force-raw --name rc1; }
# formed HOST... waits until each has heard of all the others.
formed() { local host; for host; do wait_for knows "$host" $#; done; }
knows() { "$SB" status --data "$1" --json | jq -e ".members == $2"; }
sent() { on o cat /sys/class/net/eth0/statistics/tx_bytes; }
# storm HOST... has each read rc1, and sets COPIES to the hundredths of it that origin o has sent for them.
storm() {
  local host jobs=() before; before=$(sent)
  for host; do "$SB" run rc1 --data "$host" -- qemu-img compare -q -f raw -F raw '{uri}' rc1.raw 2>>run.log & jobs+=($!); done
  for host in "${jobs[@]}"; do wait "$host" || broken "a job failed"; done
  COPIES=$((($(sent) - before) * 100 / (32 << 20)))
}
hosts() { on o "$SB" hosts | awk 'NR > 1 { printf "%s %s, ", $2, $7 }'; }
