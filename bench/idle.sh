#!/usr/bin/env bash
# What JOBS jobs of `run` cost while their commands sleep: the memory, threads and processor time of their own processes, and the node's time.
# Memory is the proportional set size plus page tables and kernel stacks. The commands themselves are left out.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
JOBS=${JOBS:-500}

"$BIN" lab image gen:16MiB >"$dir/image"
"$BIN" publish "$dir/image" --name image --store "$dir/store" &>/dev/null
start_origin
start_node

# family lists the jobs' processes, without the commands.
family() {
	local generation=$1
	while [[ $generation ]]; do
		echo "$generation"
		generation=$(ps -o pid=,comm= --ppid "$(paste -sd, <<<"$generation")" | awk '$2 != "sleep" { print $1 }') || true
	done
}

for _ in $(runs); do
	held=()
	for _ in $(seq "$JOBS"); do
		"$BIN" run image --data "$dir/node" -- sleep 86400 &
		held+=($!)
	done
	until (($(pgrep -cfx 'sleep 86400') >= JOBS)); do sleep 1; done
	sleep 10
	mapfile -t own < <(family "$(printf '%s\n' "${held[@]}")")
	jobs_before=$(nanoseconds "${own[@]}") node_before=$(nanoseconds "$node") began=$SECONDS
	sleep 20
	took=$((SECONDS - began))
	for pid in "${own[@]}"; do cat "/proc/$pid/smaps_rollup" "/proc/$pid/status"; done | awk \
		-v jobs=$((($(nanoseconds "${own[@]}") - jobs_before) / took)) -v node=$((($(nanoseconds "$node") - node_before) / took)) -v processes=${#own[@]} '
		/^(Pss|VmPTE):/ { kib += $2 }
		/^Threads:/ { threads += $2; kib += 16 * $2 }
		END { printf "%d processes, %d MiB, %d threads, %.3f cores, and the node %.3f\n", processes, kib / 1024, threads, jobs / 1e9, node / 1e9 }'
	kill "${held[@]}"
	wait "${held[@]}" || true
done
