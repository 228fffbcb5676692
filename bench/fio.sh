#!/usr/bin/env bash
# Usage: SCRATCH=FOLDER_ON_A_DISK fio.sh
# Requests a second through a real node: cached reads within 700 MiB beside nbdkit's file plugin under
# its cow filter, and writes beside qemu-nbd with a qcow2 overlay. Needs jq, fio, nbdkit, qemu-utils and 8 GB of disk.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:700MiB >"$dir/image"
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
start_origin
start_node
qemu-img create -q -f qcow2 -b "$dir/image" -F raw "$dir/overlay"
qemu-nbd -t -f qcow2 -k "$dir/qemu-nbd" "$dir/overlay" &
TMPDIR=$dir nbdkit -f -U "$dir/nbdkit" --filter=cow file "$dir/image" &
await test -S "$dir/qemu-nbd" -a -S "$dir/nbdkit"
ours=$("$BIN" attach rc --vm vm --data "$dir/node")

# rate URI FLAG...
rate() {
	fio --name=load --ioengine=nbd --uri="$1" --size=700M --output-format=json --output="$dir/fio.json" "${@:2}" >/dev/null
	jq '.jobs[0] | .read.iops + .write.iops | round' "$dir/fio.json"
}

# compare RIVAL FLAG...
compare() {
	local load=(--time_based --runtime=1500ms --randrepeat=0 "${@:2}") we=() they=()
	for _ in $(runs); do
		we+=("$(rate "$ours" "${load[@]}")")
		they+=("$(rate "nbd+unix:///?socket=$dir/$1" "${load[@]}")")
	done
	echo "${*:2}: swarmboot ${we[*]}; $1 ${they[*]}"
}

# One pass puts the image in the node's cache. The next is timed on its own, since nothing has been read twice yet.
rate "$ours" --rw=read --bs=128k --iodepth=16 >/dev/null
sync
first=(--rw=randread --bs=128k --iodepth=1)
echo "first pass, ${first[*]}: swarmboot $(rate "$ours" "${first[@]}"); nbdkit $(rate "nbd+unix:///?socket=$dir/nbdkit" "${first[@]}")"
for size in 4k 128k; do
	for depth in 1 16; do
		compare nbdkit --rw=randread --bs=$size --iodepth=$depth
	done
done
for size in 4k 128k; do
	for depth in 1 16; do
		compare qemu-nbd --rw=randwrite --bs=$size --iodepth=$depth
	done
	compare qemu-nbd --rw=randwrite --bs=$size --iodepth=1 --fsync=1
done
