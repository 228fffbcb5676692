#!/usr/bin/env bash
# Usage: standalone.sh [MBIT]
# Times `run --standalone` and `export` beside a node, behind an origin's link of that speed (default: 1000), and a node's boot beside a greedy reader.
# Needs root, jq, tc, nbdcopy and 8 GB of memory, and a network namespace of its own: unshare --net --mount bench/standalone.sh
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

mount --mkdir -t tmpfs netns /run/netns
ip link set lo up
ip netns add origin
ip link add near up type veth peer far netns origin
ip address add 10.86.0.2/24 dev near
ip -n origin address add 10.86.0.1/24 dev far
ip -n origin link set far up
tc -n origin qdisc add dev far root tbf rate "${1:-1000}mbit" burst 256k latency 20ms

"$BIN" lab image layout:testdata/boots/layouts/rc1.csv.gz | dd of="$dir/image" bs=64K iflag=fullblock conv=sparse status=none
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
"$BIN" keygen --out "$dir/key" &>/dev/null
export SWARMBOOT_ORIGINS=10.86.0.1:7400 SWARMBOOT_KEY=$dir/key SWARMBOOT_DATA=$dir/node SWARMBOOT_CACHE_DIR=$dir/cache SWARMBOOT_MONITOR=off SWARMBOOT_LOG_LEVEL=error
ip netns exec origin "$BIN" origin --store "$dir/store" --listen $SWARMBOOT_ORIGINS &
await "$BIN" farm

# boot TRACE [FLAG...]
boot() { seconds "$BIN" run rc "${@:2}" -- "$BIN" replay "testdata/boots/traces/rc1/$1.csv.gz" '{uri}' --image "$dir/image" --think-scale 0.0417; }
sent() { "$BIN" farm --json | jq '.origins[0].bytes / 1e6 | round'; }
empty_node() {
	[[ -z ${node:-} ]] || stop_node
	"$BIN" node --listen 10.86.0.2:7401 &
	node=$!
	await "$BIN" status
}

echo "standalone, with no profile: cold $(boot 03 --standalone) s, for $(sent) MB"
empty_node
echo "node, with no profile: cold $(boot 04) s"
for _ in $(runs); do
	rm -rf "$dir/cache"
	empty_node
	before=$(sent)
	echo "standalone: cold $(boot 03 --standalone) s, for $(($(sent) - before)) MB; warm $(boot 03 --standalone) s; an empty job $(seconds "$BIN" run rc --standalone -- true) s"
	echo "node: cold $(boot 03) s; warm $(boot 03) s; an empty job $(seconds "$BIN" run rc -- true) s"
	rm -rf "$dir/cache"
	empty_node
	"$BIN" run rc --standalone -- nbdcopy '{uri}' null: &
	echo "node, beside a reader that copies the image: cold $(boot 03) s"
	kill $!
	wait $! || true
done
