#!/usr/bin/env bash
# Usage: rebuild.sh FIRST NEXT
# Prints the seconds until the raw image NEXT is bootable on two origins that hold FIRST, and the bytes that it took.
#   MBIT     the link into each origin (default: no limit)
#   BUILDER  a shell command that writes the file $1 from NEXT, which is $2. The time then counts from its end.
#   FOLLOW   0 publishes only after the builder, as older releases must
# The CPU-s are those of the publish, and of a builder that it runs.
# Needs jq, and for MBIT root and a network namespace of its own.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

origins=(127.0.77.1:27400 127.0.77.2:27400) first=$1 next=$2
export SWARMBOOT_KEY=$dir/key XDG_CACHE_HOME=$dir/cache
"$BIN" keygen --out "$dir/key" &>/dev/null
"$BIN" publish "$first" --name first --store "$dir/first" &>/dev/null

if [[ -n ${MBIT:-} ]]; then
	tc qdisc replace dev lo root handle 1: htb
	trap 'tc qdisc delete dev lo root; finish' EXIT
	for i in 1 2; do
		tc class add dev lo parent 1: classid "1:$i" htb rate "${MBIT}mbit" burst 256k cburst 256k quantum 65536
		tc filter add dev lo parent 1: protocol ip u32 match ip dst "127.0.77.$i" match ip dport 27400 0xffff flowid "1:$i"
	done
fi

# release publishes, after any builder or beside it.
release() {
	local publish=("$BIN" publish "$next" --name next --to "${origins[0]},${origins[1]}") TIMEFORMAT='cpu %U %S'
	local build=(bash -c "${BUILDER:-true} && echo built" builder "$dir/built.raw" "$next")
	[[ -z ${BUILDER:-} ]] || publish[2]=$dir/built.raw
	if [[ -n ${BUILDER:-} && ${FOLLOW:-1} == 1 ]]; then
		time "${publish[@]}" -- "${build[@]}"
	else
		"${build[@]}" && time "${publish[@]}"
	fi
}

for _ in $(runs); do
	pids=()
	for i in 0 1; do
		cp -al "$dir/first" "$dir/store$i"
		"$BIN" origin --store "$dir/store$i" --listen "${origins[i]}" --peers "${origins[0]},${origins[1]}" --monitor off --log-level error &
		pids+=($!)
	done
	await "$BIN" tag first ready --origins "${origins[0]},${origins[1]}"
	[[ ! -f $next ]] || cat "$next" >/dev/null
	began=$EPOCHREALTIME
	release 2>&1 | while read -r line; do echo "$EPOCHREALTIME $line"; done | awk -v began="$began" '
		$2 == "built" { built = $1 }
		$2 == "bootable" { printf "built in %.2f s, and bootable %.2f s later", built - began, $1 - built }
		$2 == "next:" { sub(/.*already stored, and/, ";"); sub(/; it is.*/, ""); printf "%s", $0 }
		$2 == "swarmboot:" || /level=/ { print }
		$2 == "cpu" { printf "; CPU-s: %.1f own, %.1f kernel\n", $3, $4 }'
	kill "${pids[@]}"
	wait
	rm -rf "$dir"/store? "$dir/built.raw"
done
