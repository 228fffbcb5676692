#!/usr/bin/env bash
# Sourced after lib.sh by the benchmarks whose origins have slow disks of their own. Needs root, and a mount namespace of its own.
#   DEVICE  a build of bench/device (default: this checkout's)
# shellcheck disable=SC2154 # lib.sh sets dir

disks=()

# add_disk FOLDER MEGABYTES FLAG... mounts an empty ext4 that lies in $dir, and reads as bench/device does with those flags.
add_disk() {
	local loop
	[[ -n ${DEVICE:-} ]] || { DEVICE=$dir/device && go build -o "$DEVICE" ./bench/device; }
	mkfs.ext4 -q -T largefile -E lazy_itable_init=0,lazy_journal_init=0 "$1.file" "$2M" >/dev/null
	mkdir -p "$1" "$1.device"
	"$DEVICE" "${@:3}" "$1.file" "$1.device" &
	disown # it must outlast the origins
	disks+=("$1")
	await test -s "$1.device/disk"
	loop=$(losetup --find --show --direct-io=on "$1.device/disk")
	mount "$loop" "$1"
	losetup --detach "$loop" # which takes effect at the unmounting
}

remove_disks() {
	jobs -p | xargs -r kill 2>/dev/null || true
	wait
	for disk in "${disks[@]}"; do
		await umount "$disk" || true
		await umount "$disk.device"
	done
}
