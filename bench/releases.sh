#!/usr/bin/env bash
# Recorded boots on 8 hosts against a local disk: a known and a never-booted release, cold and warm,
# with each codec and link rate. Needs root, jq, nbdkit and 20 GB of memory.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

boots=testdata/boots
for release in rc1 rc2-rebuilt; do
	"$BIN" lab image "layout:$boots/layouts/$release.csv.gz" >"$dir/$release"
done
same=(--think-scale 0.0417 --image "$dir/rc1" --traces "$boots/traces/rc1")
next=(--think-scale 0.0417 --image "$dir/rc2-rebuilt" --traces "$boots/traces/rc2-rebuilt")
previous=(--train previous --previous-image "$dir/rc1" --previous-traces "$boots/traces/rc1")

for _ in $(runs); do
	storm "same, local" "${same[@]}" --local
	storm "next, local" "${next[@]}" --local
	storm "next, warm, zstd, 1000 Mb/s" "${next[@]}" "${previous[@]}" --warm --host-mbit 1000 --origin-mbit 10000
	for mbit in 1000 10000; do
		for codec in zstd lz4; do
			export SWARMBOOT_CODEC=$codec
			storm "same, $codec, $mbit Mb/s" "${same[@]}" --host-mbit $mbit --origin-mbit 10000
			storm "next, $codec, $mbit Mb/s" "${next[@]}" "${previous[@]}" --host-mbit $mbit --origin-mbit 10000
			unset SWARMBOOT_CODEC
		done
	done
done
