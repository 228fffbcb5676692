#!/usr/bin/env bash
# Usage: frontends.sh
# Warm recorded boots of two stand-in guests on one host, through each front end in turn: uri (NBD) and vhost-user.
# The floor is a boot through vhost-user whose every request is a read of one sector, so that only its wake-ups are left.
# Needs jq and 8 GB of memory.
#   IMAGE  a raw file of the recorded boots' image, if one is at hand
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

if [[ -z ${IMAGE:-} ]]; then
	IMAGE=$dir/image
	"$BIN" lab image layout:testdata/boots/layouts/rc1.csv.gz >"$IMAGE"
fi
"$BIN" publish "$IMAGE" --name rc --store "$dir/store" &>/dev/null
start_origin
start_node

mkdir "$dir/floor"
for trace in 03 04; do
	zcat "testdata/boots/traces/rc1/$trace.csv.gz" | awk -F, 'NR == 1; NR > 1 {print $1 ",R,0,512"}' | gzip >"$dir/floor/$trace.csv.gz"
done

# boots FORMAT [TRACES]
boots() {
	local before guests=()
	before=$(nanoseconds "$node")
	for trace in 03 04; do
		"$BIN" replay "${2:-testdata/boots/traces/rc1}/$trace.csv.gz" "$("$BIN" attach rc --vm $trace --fresh --format "$1" --data "$dir/node")" \
			--image "$IMAGE" --think-scale 0.0417 --json >"$dir/$trace.json" &
		guests+=($!)
	done
	for guest in "${guests[@]}"; do wait "$guest"; done
	jq -rs --arg format "$1${2:+, floor}" --argjson cpu $(($(nanoseconds "$node") - before)) 'def r: . * 100 | round / 100; max_by(.boot_ns / .think_ns) |
		"\($format): \(.boot_ns / 1e9 | r) s, \(.boot_ns / .think_ns | r) times its thinking; node \($cpu / 2e9 | r) CPU-s a guest"' "$dir"/0[34].json
}

for _ in 1 2; do boots uri >/dev/null; done
for _ in $(runs); do
	boots uri
	boots vhost-user
	boots vhost-user "$dir/floor"
done
