#!/usr/bin/env bash
# Usage: file-cache.sh [BUILD...]
# Times what the page cache changes about a --file of 256 MiB, for BIN and each other BUILD in turn, each with its own origin and node.
# The node has every piece, and each load gets a new file. Prints the seconds of every run, in order. Needs root, jq, Python and QEMU's tools.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:256MiB >"$dir/image"
export SWARMBOOT_DATA=$dir/node SWARMBOOT_LOG_LEVEL=error
disk=$dir/disk

mapped() { python3 -c 'import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)[::4096]' "$disk"; }
mapped_again() { mapped; } # after a first, untimed one on a read-only file
dd_4k() { dd if="$disk" of=/dev/null bs=4k status=none; }
write_1m() { dd if=/dev/zero of="$disk" bs=1M count=256 conv=notrunc status=none; }
write_1m_direct() { dd if=/dev/zero of="$disk" bs=1M count=256 conv=notrunc oflag=direct status=none; }
queued() { qemu-img bench -f raw --pattern 1 -t none -s 4k -d 16 -c 20000 "$@" "$disk"; }
read_4k_aio() { queued -i native; }
write_4k_aio() { queued -i native -w; }
write_4k_threads() { queued -w; }
loads=(dd_4k mapped mapped_again write_1m write_1m_direct read_4k_aio write_4k_aio write_4k_threads)

declare -A took
builds=("$BIN" "$@")
for _ in $(runs); do
	for BIN in "${builds[@]}"; do
		"$BIN" publish "$dir/image" --name rc --store "$dir/store" &>/dev/null
		start_origin
		server=$!
		start_node
		"$BIN" run rc -- qemu-img compare -q -f raw -F raw "$dir/image" '{uri}'
		for load in "${loads[@]}"; do
			if [[ $load == mapped_again ]]; then
				"$BIN" attach rc --vm vm --file "$disk" --read-only >/dev/null && mapped
			else
				"$BIN" attach rc --vm vm --file "$disk" >/dev/null
			fi
			took[$BIN$load]+=" $(seconds "$load")"
			await "$BIN" detach vm
		done
		stop_node
		kill $server && wait $server
		rm -rf "$dir/store"
	done
done
for load in "${loads[@]}"; do
	echo "$load"
	for build in "${builds[@]}"; do printf '  %-20s%s\n' "${build##*/}" "${took[$build$load]}"; done
done
