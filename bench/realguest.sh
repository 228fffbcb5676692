#!/usr/bin/env bash
# Usage: realguest.sh [DISK...]
# Requests a second inside a Linux guest under QEMU's emulation, and the host's processor time for each. The DISKs take turns:
# file (virtio-blk on a local file), nbd and vhost-user. Needs Debian, jq, fio and qemu-system-x86.
#   LOADS  each is fio's rw:bs:iodepth (default: randread:4k:1 randread:128k:1)
#   LINUX  a folder from "test/linuxguest/build FOLDER fio", if one is at hand
SCRATCH=${SCRATCH:-/var/tmp} # on tmpfs, io_uring hands every read to another thread, which would flatter the node
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

disks=("$@")
(($#)) || disks=(file nbd vhost-user)
if [[ -z ${LINUX:-} ]]; then
	LINUX=$dir/linux
	test/linuxguest/build "$LINUX" fio
fi
"$BIN" lab image gen:512MiB >"$dir/image"
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
start_origin
start_node
attach() { "$BIN" attach rc --vm "$1" --format "$2" --data "$dir/node"; }
for _ in 1 2 3; do qemu-img compare -q -f raw -F raw "$dir/image" "$(attach warm uri)"; done

declare -A qemu input output
trap 'kill -KILL "${qemu[@]}"; finish' EXIT # on TERM, QEMU would wait for the node to flush its disk
for disk in "${disks[@]}"; do
	case $disk in
	file) drive=(-drive "if=virtio,format=raw,aio=io_uring,file=$dir/image") ;;
	nbd) drive=(-drive "$(attach nbd qemu)") ;;
	vhost-user) drive=(-chardev "socket,id=disk,path=$(attach vhost vhost-user)" -device "vhost-user-blk-pci,chardev=disk") ;;
	esac
	mkfifo "$dir/$disk".{in,out}
	# With only one possible processor, emulation drops the barriers that a ring in shared memory needs.
	qemu-system-x86_64 -cpu max -smp 1,maxcpus=2 -m 768 -object memory-backend-memfd,id=ram,size=768M,share=on -machine memory-backend=ram \
		-nodefaults -display none -serial "pipe:$dir/$disk" -kernel "$LINUX/vmlinuz" -initrd "$LINUX/initrd" \
		-append "console=ttyS0 quiet no_timer_check mitigations=off tsc=reliable" "${drive[@]}" &
	qemu[$disk]=$!
	disown
	exec {to}>"$dir/$disk.in" {from}<"$dir/$disk.out"
	input[$disk]=$to output[$disk]=$from
	while read -r -u "$from" line && [[ $line != ready ]]; do :; done
done

# guest DISK LINE prints what a line prints in that guest.
guest() {
	echo "$2" >&"${input[$1]}"
	while read -r -u "${output[$1]}" line && [[ $line != exit* ]]; do echo "$line"; done
}

# interrupts DISK prints how many that guest has had from its disk's queues.
interrupts() { guest "$1" "grep virtio0-req /proc/interrupts" | awk '{sum += $2} END {print sum}'; }

# measure DISK RW BS DEPTH. A run of no length gives the cost of starting fio, which is taken off.
measure() {
	local fio="fio --name=load --filename=/dev/vda --direct=1 --ioengine=libaio --thread --norandommap --minimal --rw=$2 --bs=$3 --iodepth=$4"
	local q0 q1 q2 n1 n2 before result
	before=$(interrupts "$1")
	q0=$(nanoseconds "${qemu[$1]}")
	guest "$1" "$fio --number_ios=1" >/dev/null
	q1=$(nanoseconds "${qemu[$1]}") n1=$(nanoseconds "$node")
	result=$(guest "$1" "$fio --time_based --runtime=3")
	q2=$(nanoseconds "${qemu[$1]}") n2=$(nanoseconds "$node")
	awk -F';' -v label="$*" -v size="${3%k}" -v qemu=$((q2 - 2 * q1 + q0)) -v node=$((n2 - n1)) \
		-v interrupts=$(($(interrupts "$1") - before)) '/;fio-/ {
		count = ($6 + $47) / size
		printf "%s: %d a second; %.0f CPU-us each, of which the node %.0f; %.2f interrupts each; error %d\n",
			label, $8 + $49, (qemu + node) / count / 1e3, node / count / 1e3, interrupts / count, $5
	}' <<<"$result"
}

want=$(head -c 64M "$dir/image" | md5sum)
for disk in "${disks[@]}"; do
	[[ $(guest "$disk" "dd if=/dev/vda bs=1M count=64 iflag=direct status=none | md5sum") == "$want" ]]
	measure "$disk" randread 128k 16 >/dev/null
done
for load in ${LOADS:-randread:4k:1 randread:128k:1}; do
	IFS=: read -r -a job <<<"$load"
	for _ in $(runs); do
		for disk in "${disks[@]}"; do measure "$disk" "${job[@]}"; done
	done | sort -s -k1,1
done
