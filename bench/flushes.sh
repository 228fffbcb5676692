#!/usr/bin/env bash
# Usage: SCRATCH=FOLDER_ON_A_DISK [GUEST=BUILD] flushes.sh
# Replays only the writes and flushes of each recorded boot through a node, and prints how long a boot waited for them,
# on attach's disks and on run's. GUEST is the build that replays (default: BIN). Needs jq.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:16MiB >"$dir/image"
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
start_origin
start_node
export SWARMBOOT_DATA=$dir/node
replay=("${GUEST:-$BIN}" replay --image gen:4GiB --think-scale 0.0417 --json "$dir/trace")

with_attach() {
	"${replay[@]}" "$("$BIN" attach rc --vm vm --size 4GiB)"
	"$BIN" detach vm >/dev/null
}

with_run() { "$BIN" run rc --size 4GiB -- "${replay[@]}" '{uri}'; }

for command in attach run; do
	for boot in testdata/boots/traces/*/*.csv.gz; do
		zgrep -v ,R, "$boot" >"$dir/trace"
		"with_$command"
	done | jq -rs --arg name $command 'map((.boot_ns - .think_ns) / 1e6 | round) | sort |
		"\($name): median \(.[length / 2 | floor]) ms, from \(first) to \(last)"'
done
