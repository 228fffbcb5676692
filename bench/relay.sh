#!/usr/bin/env bash
# Usage: relay.sh MEGABYTES PUBLISHER_MBIT ORIGIN_MBIT
# Publishes so many random MiB to two origins, each machine behind a link of its own, and prints the time and the bytes that left the publisher.
#   OTHER  a second build, which takes turns with BIN
# Needs root, jq and iproute2. Run it in a network and mount namespace of its own.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
# shellcheck source=bench/links.sh
source bench/links.sh

add_machines "$2" "$3"
"$BIN" keygen --out "$dir/key" &>/dev/null
head -c 4096 /dev/urandom >"$dir/first"
head -c "$1M" /dev/urandom >"$dir/image"

for _ in $(runs); do
	for build in "$BIN" ${OTHER:+"$OTHER"}; do
		for machine in 2 3; do
			on $machine "$build" origin --store "$dir/store$machine" --listen "10.87.0.$machine:27400" --peers "$origins" \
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
