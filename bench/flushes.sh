#!/usr/bin/env bash
# Usage: SCRATCH=FOLDER_ON_A_DISK [GUEST=BUILD] flushes.sh
# Replays only the writes and flushes of each recorded boot through a node, with no thinking between them, and prints the
# milliseconds that each boot took. GUEST is the build that replays (default: BIN). Needs jq.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:16MiB >"$dir/image"
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
start_origin
start_node
for boot in testdata/boots/traces/*/*.csv.gz; do
	zgrep -v ,R, "$boot" >"$dir/trace"
	uri=$("$BIN" attach rc --vm vm --size 4GiB --data "$dir/node")
	"${GUEST:-$BIN}" replay "$dir/trace" "$uri" --image gen:4GiB --think-scale 0 --json
	"$BIN" detach vm --data "$dir/node" >/dev/null
done | jq -rs 'map(.boot_ns / 1e6 | round) | sort | "median \(.[length / 2 | floor]) ms, from \(first) to \(last)"'
