#!/usr/bin/env bash
# Usage: relay.sh MEGABYTES PUBLISHER_MBIT ORIGIN_MBIT
# Publishes so many random MiB to two origins, each machine behind a link of its own, and prints the time and the bytes that left the publisher.
#   OTHER  a second build, which takes turns with BIN
# Needs root, jq and iproute2. Run it in a network and mount namespace of its own.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

origins=10.87.0.2:27400,10.87.0.3:27400
mount -t tmpfs --mkdir netns /run/netns
ip link add switch up type bridge
for machine in 1 2 3; do
	rate=$((machine == 1 ? $2 : $3))
	shape=(root tbf rate "${rate}mbit" burst $((rate * 250 + 65536)) latency 20ms)
	ip netns add "m$machine"
	ip link add "port$machine" up master switch type veth peer name eth0 netns "m$machine"
	ip -n "m$machine" address add "10.87.0.$machine/24" dev eth0
	for link in lo eth0; do ip -n "m$machine" link set $link up; done
	tc qdisc add dev "port$machine" "${shape[@]}"
	tc -n "m$machine" qdisc add dev eth0 "${shape[@]}"
done
"$BIN" keygen --out "$dir/key" &>/dev/null
head -c 4096 /dev/urandom >"$dir/first"
head -c "$1M" /dev/urandom >"$dir/image"

for _ in $(runs); do
	for build in "$BIN" ${OTHER:+"$OTHER"}; do
		for machine in 2 3; do
			nsenter --net="/run/netns/m$machine" "$build" origin --store "$dir/store$machine" --listen "10.87.0.$machine:27400" --peers $origins \
				--key "$dir/key" --monitor off --log-level error &
		done
		publisher=(nsenter --net=/run/netns/m1 "$build" publish --force-raw --to "$origins" --key "$dir/key")
		await "${publisher[@]}" "$dir/first" --name first
		took=$(seconds "${publisher[@]}" "$dir/image" --name image 2>"$dir/log")
		echo "publisher $2 Mb/s, origins $3, ${build##*/}: $took s; $(grep -o '[0-9.]* .B went' "$dir/log")"
		jobs -p | xargs kill 2>/dev/null || true
		wait
		rm -r "$dir"/store?
	done
done
