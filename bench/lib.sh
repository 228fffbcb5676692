#!/usr/bin/env bash
# Sourced by each benchmark: a binary, a scratch folder that is removed, and a farm of one host.
#   BIN      the build to measure (default: this checkout)
#   SCRATCH  where the folder is made (default: /dev/shm)
#   RUNS     how often to repeat (default: 3)
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

dir=$(mktemp -d "${SCRATCH:-/dev/shm}/bench.XXXX")
finish() {
	jobs -p | xargs -r kill 2>/dev/null || true
	wait
	rm -rf "$dir"
}
trap finish EXIT

if [[ -z ${BIN:-} ]]; then
	BIN=$dir/swarmboot
	go build -o "$BIN" ./cmd/swarmboot
fi

runs() { seq "${RUNS:-3}"; }

# await COMMAND... repeats a command until it succeeds, for about 30 s.
await() {
	for _ in {1..600}; do
		"$@" &>/dev/null && return
		sleep 0.05
	done
	"$@"
}

# seconds COMMAND... prints how long a command took.
seconds() {
	local began=$EPOCHREALTIME
	"$@" >/dev/null || return
	jq -n "($EPOCHREALTIME - $began) * 1000 | round / 1000"
}

# nanoseconds PID... prints the processor time of some processes' threads.
nanoseconds() { for pid; do cat /proc/"$pid"/task/*/schedstat; done | awk '{sum += $1} END {printf "%.0f", sum}'; }

origin=127.0.77.1:27400

# start_origin serves $dir/store.
start_origin() {
	[[ -e $dir/key ]] || "$BIN" keygen --out "$dir/key" &>/dev/null
	"$BIN" origin --store "$dir/store" --listen $origin --key "$dir/key" --monitor off --log-level error &
	await "$BIN" farm --origins $origin --key "$dir/key"
}

# start_node starts an empty node in $dir/node, and stop_node ends it.
start_node() {
	"$BIN" node --data "$dir/node" --listen 127.0.77.2:27400 --origins $origin --key "$dir/key" --monitor off --log-level error &
	node=$!
	await "$BIN" status --data "$dir/node"
}

stop_node() {
	kill "$node"
	wait "$node"
	rm -rf "$dir/node"
}

# storm LABEL FLAG... runs a storm, and prints it on one line, also if it fails its checks.
storm() {
	local label=$1
	shift
	{ "$BIN" lab storm --json --tmpfs --dir "$dir" "$@" 2>"$dir/log" || tail -n 3 "$dir/log" >&2; } |
		jq -r --arg name "$label" 'def r: . * 100 | round / 100; def mb: . / 1e6 | round; select(.guests) |
		"\($name): slowest \(.guests.boot_s.max | r) s, median \(.guests.boot_s.median | r) s, worst read \(.guests.reads.max_ms | round) ms; " +
		"a host fetched \((.traffic.from_peers + .traffic.from_origins + .warmed_bytes) / .workload.hosts | mb) MB, " +
		"and used at most \(.nodes.cpu_s.max) CPU-s and \(.nodes.peak_rss.max | mb) MB; \(.problems | length) problems"'
}
