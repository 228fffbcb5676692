#!/usr/bin/env bash
# Usage: file.sh [BUILD...]
# Times a warm disk through NBD, through qemu-storage-daemon's FUSE export, and through --file, as served by BIN and by each other BUILD.
# Prints the seconds of every run, sorted. Needs root, jq and QEMU's tools.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:256MiB >"$dir/image"
"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
start_origin
start_node
export SWARMBOOT_DATA=$dir/node SWARMBOOT_LOG_LEVEL=error
"$BIN" run rc -- qemu-img compare -q -f raw -F raw "$dir/image" '{uri}'

loads=(
	'-t none -s 4k -d 1 -c 10000' '-t none -s 4k -d 16 -c 30000' '-t none -s 4k -d 16 -c 30000 -i native' '-t none -s 64k -d 16 -c 8000' '-t none -s 1M -d 4 -c 512'
	'-t writeback -s 4k -d 1 -c 20000' '-t none -s 4k -d 1 -c 10000 -w' '-t none -s 4k -d 16 -c 20000 -w' '-t none -s 64k -d 16 -c 4000 -w' '-t none -s 1M -d 4 -c 200 -w'
)
declare -A took

# bench WAY TARGET
bench() {
	for load in "${loads[@]}"; do
		# shellcheck disable=SC2086 # a load is several words
		took[$1$load]+=$(qemu-img bench -f raw --pattern 1 $load "$2" | awk '/completed/ {print " " $4}')
	done
}

ways=(nbd daemon "$BIN" "$@")
for _ in $(runs); do
	for way in "${ways[@]}"; do
		case $way in
		nbd) bench nbd "$("$BIN" attach rc --vm vm)" ;;
		daemon)
			touch "$dir/export"
			qemu-storage-daemon --pidfile "$dir/pid" --blockdev "$("$BIN" attach rc --vm vm --format blockdev)" \
				--export "type=fuse,id=export,node-name=disk,writable=on,mountpoint=$dir/export" &
			await test -e "$dir/pid"
			bench daemon "$dir/export"
			kill $! && wait $!
			;;
		*) bench "$way" "$("$way" attach rc --vm vm --file "$dir/disk")" ;;
		esac
		"$BIN" detach vm >/dev/null
	done
done
for load in "${loads[@]}"; do
	echo "$load"
	for way in "${ways[@]}"; do printf '  %-10s %s\n' "${way##*/}" "$(xargs -n 1 <<<"${took[$way$load]}" | sort -n | xargs)"; done
done
