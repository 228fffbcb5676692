#!/usr/bin/env bash
# Recorded boots as whole jobs under "run" on one warm host: on disks that end with their jobs, and on durable ones
# (--keep-on-failure). Prints the slowest job of each round, and the time of 5,000 flushed writes.
# Needs jq and qemu-img.
#   bench/jobs.sh RAW_IMAGE TRACE...
#   GUESTS  how many jobs run at once (default: "2 8")
# shellcheck source=bench/lib.sh
SCRATCH=${SCRATCH:-/var/tmp} source "$(dirname "$0")/lib.sh"

image=$1
traces=("${@:2}")
"$BIN" publish "$image" --name rc --format raw --store "$dir/store" &>/dev/null
start_origin
start_node

# boot COUNT FLAG... runs that many jobs at once, and fails if one of them does.
boot() {
	local pids=()
	for ((i = 0; i < $1; i++)); do
		"$BIN" run rc --data "$dir/node" "${@:2}" -- \
			"$BIN" replay "${traces[i % ${#traces[@]}]}" '{uri}' --image "$image" --think-scale 0.0417 &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || return; done
}

boot ${#traces[@]} >/dev/null
sync
for round in $(runs); do
	for durable in $((round % 2)) $((1 - round % 2)); do # in turns, since the order may matter
		for guests in ${GUESTS:-2 8}; do
			echo "durable=$durable, $guests jobs: $(seconds boot "$guests" --keep-on-failure=$durable) s"
		done
		echo "durable=$durable, flushes: $(seconds "$BIN" run rc --data "$dir/node" --keep-on-failure=$durable -- \
			qemu-img bench -f raw -w -c 5000 -d 1 --flush-interval 1 '{uri}') s"
	done
done
