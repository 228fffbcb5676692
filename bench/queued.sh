#!/usr/bin/env bash
# Usage: SCRATCH=FOLDER_ON_A_DISK queued.sh
# Random requests of 4 KiB a second, through NBD and vhost-user-blk, and beside qemu-nbd with a qcow2 overlay.
# The image is in the node's cache, and is ten times what its memory holds decoded. Needs jq, fio, qemu-utils and 10 GB of disk.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

go build -o "$dir/queued" ./bench/queued
"$BIN" lab image gen:1600MiB >"$dir/image"
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
start_origin
SWARMBOOT_MEMORY=256MiB start_node
qemu-img create -q -f qcow2 -b "$dir/image" -F raw "$dir/overlay"
qemu-nbd -t -f qcow2 -k "$dir/qemu-nbd" "$dir/overlay" &
rival="nbd+unix:///?socket=$dir/qemu-nbd"

disk() { "$BIN" attach rc --vm vm --fresh --format "$1" --data "$dir/node"; }

# rate URI FLAG...
rate() {
	fio --name=load --ioengine=nbd --uri="$1" --size=1600M --output-format=json --output="$dir/fio.json" "${@:2}" >/dev/null
	jq '.jobs[0] | .read.iops + .write.iops | round' "$dir/fio.json"
}

rate "$(disk uri)" --rw=read --bs=1M --iodepth=4 >/dev/null
rate "$rival" --rw=write --bs=1M --iodepth=4 >/dev/null # so that it allocates no cluster while it is timed
sleep 2
sync
find "$dir/node/cache" -type f -exec cat {} + >/dev/null
for _ in $(runs); do
	for write in false true; do
		kind=$($write && echo write || echo read)
		for depth in 1 32; do
			load=(--time_based --runtime=2s --randrepeat=0 --bs=4k --rw="rand$kind" --iodepth="$depth")
			echo "$kind, depth $depth: NBD $(rate "$(disk uri)" "${load[@]}")," \
				"vhost-user-blk $("$dir/queued" -depth $depth -write=$write "$(disk vhost-user)"), qemu-nbd $(rate "$rival" "${load[@]}")"
		done
	done
done
