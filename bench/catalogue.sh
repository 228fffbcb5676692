#!/bin/bash
# Times an origin's bookkeeping: its idle CPU with 50,000 removed names, and a publish of a tiny image.
# Usage: bench/catalogue.sh BINARY
set -euo pipefail
binary=$(realpath "$1") work=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
cd "$work"
origins=127.0.77.1:7400,127.0.77.2:7400
export SWARMBOOT_KEY=$work/key SWARMBOOT_MONITOR=off SWARMBOOT_TO=$origins SWARMBOOT_ORIGINS=$origins
"$binary" keygen --out key >/dev/null
head -c 64K /dev/urandom >image

start() {
	for i in 1 2; do "$binary" origin --store "$1$i" --listen "127.0.77.$i:7400" --peers $origins 2>/dev/null & done
	sleep 5
}
publishes() {
	for i in $(seq 21); do
		began=$(date +%s%N)
		"$binary" publish image --name "rc$i" >/dev/null 2>&1
		echo $((($(date +%s%N) - began) / 1000000))
	done | sort -n | sed -n 11p
}
ticks() { awk '{print $14 + $15}' "/proc/$!/stat"; }

start new
echo "publish, median of 21: $(publishes) ms"
jobs -p | xargs kill && wait

mkdir -p old1/removed && (cd old1/removed && seq -f 'nightly-%06g' 50000 | xargs touch) && cp -al old1 old2
start old
before=$(ticks)
sleep 20
echo "idle with 50,000 removed names: $(awk "BEGIN {print ($(ticks) - $before) / 20}")% of a core"
echo "publish with them, median of 21: $(publishes) ms"
