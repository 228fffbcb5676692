#!/usr/bin/env bash
# Usage: publish.sh [SIZE | FIRST NEXT]
# Publishes two releases to two origins, and then into a store. Prints wall time, the CPU time of the publisher and the
# origins together, and the bytes stored. The images are files, or generated ones of SIZE (default 30GB).
# Needs jq, and room for SIZE twice over. It uses only the fixed commands, so BIN can be any release.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

images=("${1:-30GB}" "${2:-}")
origins=(127.0.77.1:27400 127.0.77.2:27400)
to=(--to "${origins[0]},${origins[1]}" --key "$dir/key")
"$BIN" keygen --out "$dir/key" &>/dev/null

# prepare RELEASE puts an image in the page cache, and its path in $image. Generated ones take turns, to save room.
prepare() {
	image=${images[$1 - 1]}
	if [[ -z ${images[1]} ]]; then
		image=$dir/image
		"$BIN" lab image "gen:${images[0]},release=$1" >"$image"
	fi
	cat "$image" >/dev/null
}

stored() { du -sb "$dir/store0/packs" | cut -f1; }
origin_ticks() { for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum + 0 }'; }

# measure LABEL RELEASE FLAG...
measure() {
	local label=$1 release=$2 bytes ticks wall user system TIMEFORMAT='%R %U %S'
	prepare "$release"
	bytes=$(stored) ticks=$(origin_ticks)
	{ time "$BIN" publish "$image" --name "rc$release" "${@:3}" &>"$dir/log"; } 2>"$dir/time" || { cat "$dir/log" >&2 && false; }
	read -r wall user system <"$dir/time"
	jq -nr --arg name "$label" "def r: . * 100 | round / 100; ($user + $system) as \$own |
		(($(origin_ticks) - $ticks) / $(getconf CLK_TCK)) as \$origins |
		\"\(\$name): $wall s; \(\$own + \$origins | r) CPU-s (publisher \(\$own | r), origins \(\$origins | r)); $(($(stored) - bytes)) bytes\""
}

for _ in $(runs); do
	pids=()
	for i in 0 1; do
		"$BIN" origin --store "$dir/store$i" --listen "${origins[i]}" --peers "${to[1]}" --key "$dir/key" --monitor off --log-level error &
		pids+=($!)
	done
	mkdir -p "$dir/store0/packs"
	await "$BIN" images --origins "${to[@]:1}"
	measure "first release, two origins" 1 "${to[@]}"
	measure "next release, two origins" 2 "${to[@]}"
	kill "${pids[@]}"
	wait
	pids=()
	rm -rf "$dir"/store?
	mkdir -p "$dir/store0/packs"
	measure "first release, one store" 1 --store "$dir/store0"
	measure "next release, one store" 2 --store "$dir/store0"
	rm -rf "$dir/store0"
done
