#!/usr/bin/env bash
# Usage: SCRATCH=FOLDER_ON_A_DISK [GB=50] [BLOCK=16k] writer.sh
# One guest writes GB gigabytes in random order, never twice to one place. Prints its rate and slowest write, the node's most
# memory and descriptors, and how long the disk is away after a kill. Needs jq, fio, libnbd-bin and a little over GB of disk.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:16MiB >"$dir/image"
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
start_origin
start_node
uri=$("$BIN" attach rc --vm vm --size 1TiB --data "$dir/node")

fio --name=guest --ioengine=nbd --uri="$uri" --rw=randwrite --bs="${BLOCK:-16k}" --iodepth=16 --size=1T --io_size="${GB:-50}000000000" \
	--output-format=json --output="$dir/fio.json" >/dev/null &
guest=$! descriptors=0
while kill -0 $guest 2>/dev/null; do
	open=(/proc/"$node"/fd/*)
	descriptors=$((${#open[@]} > descriptors ? ${#open[@]} : descriptors))
	sleep 0.5
done
wait $guest
jq -r '.jobs[0].write | "\(.io_bytes / 1e9 | round) GB at \(.bw_bytes / 1e6 | round) MB/s, slowest write \(.lat_ns.max / 1e6 | round) ms"' "$dir/fio.json"
echo "node: $descriptors descriptors, $(awk '/VmHWM/ { print int($2 * 1024 / 1e6) }' /proc/"$node"/status) MB"

kill -KILL "$node"
wait "$node" 2>/dev/null || true
restart() { start_node && nbdinfo --size "$uri"; }
seconds restart >"$dir/seconds" # not in a subshell, so that the node is still ended at exit
echo "back after a kill in $(<"$dir/seconds") s"
