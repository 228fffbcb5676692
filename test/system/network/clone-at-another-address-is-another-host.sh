#!/usr/bin/env bash
# N3300 and N3301, promise 6: two hosts with kept disks are off, and an exact clone of each discards its disk. One clone has another
# lease in the same subnet. The other has a fixed address, which comes only after its node has started. gc must spare both images.
# CONTROL=1 gives both a fixed address before they start.
. "${LIB:?}/preamble.bash"
. "$LIB/machines.bash"
machine o 10.0.0.1/24; echo 'origins = ["10.0.0.1:7400"]' >sb.toml; origin_on o
plug() { ip -n "$1" addr add "10.0.0.$2/24" dev eth0 "${@:3}" || broken plug; }
unplug() { ip -n "$1" addr flush dev eth0 || broken unplug; }
start() { node_on "h$1" --read-patience 5s; PID[$1]=$!; }
listed() { on o "$SB" hosts | grep " 10.0.0.$1:7401 .* up"; }
reported() { on o "$SB" vms --all | grep -w "$1"; }
leased=(valid_lft 600 preferred_lft 600)
for i in 1 2; do
  head -c 4M /dev/urandom >rc$i.raw; wait_for on o "$SB" publish rc$i.raw --force-raw --name rc$i
  machine h$i; plug h$i 1$i "${leased[@]}"; start $i
  sb attach rc$i --vm vm$i --data h$i && URI[i]=$("$SB" detach vm$i --keep --data h$i) || broken attach
  wait_for reported vm$i; stop $i; unplug h$i; mkdir original$i; cp -a h$i/host.json h$i/vms/vm$i original$i || broken copy
done
if [ "$CONTROL" = 1 ]; then plug h1 21; plug h2 22; start 1; start 2; else plug h1 21 "${leased[@]}"; start 1; start 2; plug h2 22; fi
for i in 1 2; do wait_for listed 2$i; sb detach vm$i --discard --data h$i || broken discard; done
for i in 1 2; do wait_for on o "$SB" rm rc$i; done
on o "$SB" gc --grace 0 >gc.log 2>&1 || broken gc
stop 1 2; lost=
for i in 1 2; do
  unplug h$i; plug h$i 1$i "${leased[@]}"; rm -r h$i/cache
  cp -a original$i/host.json h$i && cp -a original$i/vm$i h$i/vms || broken restore
  start $i; same rc$i.raw "${URI[i]}" &>said || lost+=" vm$i"
done
[ -z "$lost" ] || wrong "the originals have lost$lost, since gc said: $(cat gc.log)"
right "the originals' kept disks are whole"
