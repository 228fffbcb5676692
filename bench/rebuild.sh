#!/usr/bin/env bash
# Usage: rebuild.sh FIRST NEXT
# Prints the seconds until the raw image NEXT is bootable on two origins that hold FIRST, and the bytes that it took.
# Without DISK, FIRST may also be a store that has it under the name "first".
#   UPLINK   the publisher's link in Mb/s, and MBIT each origin's (default: no limit)
#   CORES    gives the publisher and each origin so many cores of their own
#   DISK     each origin has a disk that reads so many MB a second, and packs FIRST for itself
#   OTHER    more builds, which take turns with BIN
#   BUILDER  a shell command that writes the file $1 from NEXT, which is $2. The time then counts from its end.
#   FOLLOW   0 publishes only after the builder, as older releases must
# The CPU-s are those of the publish, and of a builder that it runs.
# Needs root, jq and iproute2. Run it in a network and mount namespace of its own.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
# shellcheck source=bench/links.sh
source bench/links.sh
source bench/disks.sh

first=$1 next=$2
export SWARMBOOT_KEY=$dir/key XDG_CACHE_HOME=$dir/cache
"$BIN" keygen --out "$dir/key" &>/dev/null
trap 'remove_disks; finish' EXIT
for machine in 2 3; do
	store=$dir/disk$machine/first
	mkdir "$dir/disk$machine"
	[[ -z ${DISK:-} ]] || add_disk "$dir/disk$machine" $(($(du -sm "$first" | cut -f 1) / 2 + 2048)) -rate "$DISK"
	if [[ -d $first ]]; then
		cp -al "$first" "$store"
	else
		"$BIN" publish "$first" --name first --store "$store" &>/dev/null
	fi
done
add_machines "${UPLINK:-0}" "${MBIT:-0}"

publisher() { (on 1 "$@"); }

# release PROGRAM publishes, after any builder or beside it.
release() {
	local publish=("$1" publish "$next" --name next --to "$origins") TIMEFORMAT='cpu %U %S'
	local build=(bash -c "${BUILDER:-true} && echo built" builder "$dir/built.raw" "$next")
	[[ -z ${BUILDER:-} ]] || publish[2]=$dir/built.raw
	if [[ -n ${BUILDER:-} && ${FOLLOW:-1} == 1 ]]; then
		time publisher "${publish[@]}" -- "${build[@]}"
	else
		"${build[@]}" && time publisher "${publish[@]}"
	fi
}

# measure PROGRAM
measure() {
	local pids=() machine began
	for machine in 2 3; do
		cp -al "$dir/disk$machine"/{first,store}
		on $machine "$1" origin --store "$dir/disk$machine/store" --listen "10.87.0.$machine:27400" --peers "$origins" --monitor off --log-level error &
		pids+=($!)
	done
	await publisher "$1" tag first ready --origins "$origins"
	[[ ! -f $next || $(stat -f -c %T "$next") == tmpfs ]] || cat "$next" >/dev/null
	began=$EPOCHREALTIME
	release "$1" 2>&1 | while read -r line; do echo "$EPOCHREALTIME $line"; done | awk -v began="$began" -v name="${1##*/}" '
		$2 == "built" { built = $1 }
		$2 == "bootable" { printf "%s: built in %.2f s, and bootable %.2f s later", name, built - began, $1 - built }
		$2 == "next:" { sub(/.*already stored, and/, ";"); sub(/; it is.*/, ""); printf "%s", $0 }
		$2 == "swarmboot:" || /level=/ { print }
		$2 == "cpu" { printf "; CPU-s: %.1f own, %.1f kernel", $3, $4 }'
	awk '$1 == "VmHWM:" { printf "; an origin took %d MB", $2 / 1000 }' "/proc/${pids[0]}/status"
	awk '{ printf " and %.1f CPU-s\n", ($14 + $15) / 100 }' "/proc/${pids[0]}/stat"
	kill "${pids[@]}"
	wait
	rm -rf "$dir"/disk?/store "$dir/built.raw" "$dir/cache"
}

read -ra others <<<"${OTHER:-}"
for _ in $(runs); do
	for program in "$BIN" "${others[@]}"; do measure "$program"; done
done
