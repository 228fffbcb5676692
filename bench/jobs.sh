#!/usr/bin/env bash
# Recorded boots as whole jobs under "run" on one warm host. Prints the slowest job of each round, the time of 5,000 flushed writes,
# also with QEMU dropping the flushes, and that of jobs which do next to nothing.
# Needs jq, qemu-img and FUSE.
#   bench/jobs.sh RAW_IMAGE TRACE...
#   GUESTS  how many jobs run at once (default: "2 8")
# shellcheck source=bench/lib.sh
SCRATCH=${SCRATCH:-/var/tmp} source "$(dirname "$0")/lib.sh"

image=$1
traces=("${@:2}")
"$BIN" publish "$image" --name rc --format raw --store "$dir/store" &>/dev/null
start_origin
start_node

# boot COUNT runs that many jobs at once, and fails if one of them does.
boot() {
	local pids=()
	for ((i = 0; i < $1; i++)); do
		"$BIN" run rc --data "$dir/node" -- \
			"$BIN" replay "${traces[i % ${#traces[@]}]}" '{uri}' --image "$image" --think-scale 0.0417 &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || return; done
}

boot ${#traces[@]} >/dev/null
sync
job() { "$BIN" run rc --data "$dir/node" -- "$@"; }
flush() { job qemu-img bench -f raw -t "$1" -w -c 5000 -d 1 --flush-interval 1 "$2"; }
idle() { for _ in {1..20}; do job true || return; done; }

for _ in $(runs); do
	for guests in ${GUESTS:-2 8}; do
		echo "$guests jobs: $(seconds boot "$guests") s"
	done
	echo "flushes: $(seconds flush writeback '{uri}') s"
	echo "flushes of a file under cache.no-flush: $(seconds flush unsafe '{file}') s"
	echo "20 idle jobs: $(seconds idle) s"
	echo "a job that leaves a watchdog: $(seconds job sh -c "sleep 600 & qemu-io -f raw -c 'read 0 4k' \"\$SWARMBOOT_URI\"") s"
done
