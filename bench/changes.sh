#!/usr/bin/env bash
# Usage: changes.sh SIZE MEGABYTES KIND...
# Changes MEGABYTES of a generated image of SIZE, 1 MiB at a time in random places, and publishes the result to two origins.
# Prints the seconds until it is bootable and until it is safe. A KIND is the way in which the change arrives:
#   overlay  a qcow2 overlay, with --follow-backing     base    the same, with --base
#   raw      a raw file in the page cache               cold    the same, not in the page cache
#   reflink  a reflink copy, if FILES is on XFS         commit  a VM's disk
#   HOSTS  so many filled hosts boot two guests each, as soon as they can; the whole wait is then printed beside a warm boot
#   IDLE   if set, the hosts only hold their shares, and boot nothing
#   MBIT   the publisher's link (default: 1000)
#   DISK   each origin has a disk of its own, which reads so many MB a second
#   FILES  a folder on a disk that keeps the images between calls (default: in SCRATCH, which must then be on a disk)
#   OTHER  a second build, which takes turns with BIN
# Needs root, jq, qemu-utils and iproute2. Run it in a network namespace of its own.
files=${FILES:+$(realpath -m "$FILES")}
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
source bench/disks.sh

size=$1 megabytes=$2 kinds=("${@:3}") hosts=$(seq "${HOSTS:-0}") files=${files:-$dir/files}
base=$files/$size.raw overlay=$files/$size+$megabytes.qcow2 merged=$files/$size+$megabytes.raw clone=$files/$size+$megabytes.clone
origins=10.86.0.1:27400,10.86.0.1:27401
farm=(--origins "$origins" --key "$dir/key") quiet=(--monitor off --log-level error)
export XDG_CACHE_HOME=$dir/cache

# change FORMAT TARGET writes the change to a disk.
change() {
	local writes=() blocks=$((($(stat -c %s "$base") >> 12) - 256))
	RANDOM=1
	for part in "$dir"/part.*; do
		writes+=(-c "write -s $part $(((1 + (RANDOM << 15 | RANDOM) % blocks) << 12)) 1M")
	done
	qemu-io -t writeback -f "$1" "$2" "${writes[@]}" >/dev/null
}

wanted() { [[ " ${kinds[*]} " =~ \ ($1)\  ]]; }

mkdir -p "$files"
[[ -e $base ]] || "$BIN" lab image "gen:$size" --out "$base"
{ "$BIN" lab image gen:4GB,seed=2 2>/dev/null || true; } | head -c "${megabytes}M" | split -a 4 -b 1M - "$dir/part."
[[ -e $overlay ]] || { qemu-img create -q -f qcow2 -b "$base" -F raw "$overlay" && change qcow2 "$overlay"; }
needs_base() { [[ -n $hosts ]] || wanted 'overlay|reflink|commit'; }
if [[ ! -e $merged ]] && { [[ -n $hosts ]] || wanted 'raw|cold'; } && needs_base; then
	qemu-img convert -O raw "$overlay" "$merged" && sync "$merged"
fi
if [[ ! -e $clone ]] && wanted reflink; then
	cp --reflink=always "$base" "$clone" && change raw "$clone"
fi
sync "$base" "$overlay"
for guest in $([[ -n ${IDLE:-} ]] || seq $((2 * ${HOSTS:-0}))); do
	"$BIN" lab trace "$guest" --image "gen:$size" --hosts 100 >"$dir/trace$guest"
done
"$BIN" keygen --out "$dir/key" &>/dev/null
"$BIN" publish "$base" --name last --store "$dir/store" &>/dev/null
if [[ ! -e $merged ]] && wanted 'raw|cold'; then # The base itself is changed, which takes half the room.
	change raw "$base" && mv "$base" "$merged" && sync "$merged"
fi

ip netns add "publisher$$"
trap 'ip netns delete "publisher$$"; remove_disks; finish' EXIT
for i in ${DISK:+0 1}; do
	add_disk "$dir/disk$i" $(($(du -sm "$dir/store" | cut -f 1) + 2 * megabytes + 2048)) -rate "$DISK"
	cp -a "$dir/store" "$dir/disk$i" && sync -f "$dir/disk$i"
done
ip link add farm up type veth peer name eth0 netns "publisher$$"
ip address add 10.86.0.1/24 dev farm
ip -n "publisher$$" address add 10.86.0.2/24 dev eth0
ip -n "publisher$$" link set eth0 up
shape=(root tbf rate "${MBIT:-1000}mbit" burst $((${MBIT:-1000} * 250)) latency 20ms)
tc qdisc add dev farm "${shape[@]}"
tc -n "publisher$$" qdisc add dev eth0 "${shape[@]}"

# boot NAME returns once every guest has read its trace, and has checked each byte against a file.
boot() {
	local guests=() guest
	for guest in $(seq $((2 * HOSTS))); do
		"$BIN" replay "$dir/trace$guest" "$("$build" attach "$1" --vm "$3$guest" --data "$dir/farm/host$(((guest + 1) / 2))")" --image "$2" >/dev/null &
		guests+=($!)
	done
	for guest in "${guests[@]}"; do wait "$guest"; done
}

start_host() {
	"$build" node --data "$dir/farm/host$1" --listen "10.86.0.1:$((27410 + $1))" --rack r --memory 2GiB "${farm[@]}" "${quiet[@]}" &
	await "$build" status --data "$dir/farm/host$1"
}

since() { jq -n "($EPOCHREALTIME - $began) * 100 | round / 100"; }

# measure KIND runs a new farm of $build.
measure() {
	local source=(publish "$merged") warm='' whole='' TIMEFORMAT='%U + %S'
	mkdir "$dir/farm"
	for i in 0 1; do
		local disk=$dir${DISK:+/disk$i}
		mkdir -p "$disk/farm" && cp -al "$disk/store" "$disk/farm/store$i"
		"$build" origin --store "$disk/farm/store$i" --listen "10.86.0.1:2740$i" --peers "$origins" --key "$dir/key" "${quiet[@]}" &
	done
	await "$build" tag last ready "${farm[@]}"
	sleep 1.5 # An origin that has hosts takes no change until this long after its start.
	for host in $hosts; do start_host "$host"; done
	if [[ -n $hosts ]]; then
		"$build" warm last --farm --wait "${farm[@]}" &>/dev/null
		[[ -n ${IDLE:-} ]] || { boot last "$base" first && warm=$(seconds boot last "$base" second); }
	fi
	case $1 in
	overlay) source=(publish "$overlay" --follow-backing) ;;
	base) source=(publish "$overlay" --base last) ;;
	reflink) source=(publish "$clone") ;;
	raw) cat "$merged" >/dev/null ;;
	cold) dd if="$merged" iflag=nocache count=0 status=none ;;
	commit)
		start_host 0
		change raw "$("$build" attach last --vm build --data "$dir/farm/host0")"
		source=(commit build --data "$dir/farm/host0")
		;;
	esac
	cp -a "$dir/cache" "$dir/farm/cache" 2>/dev/null || true
	began=$EPOCHREALTIME
	{
		time XDG_CACHE_HOME=$dir/farm/cache nsenter "--net=/run/netns/publisher$$" "$build" "${source[@]}" --name next --to "$origins" --key "$dir/key" 2>&1 >"$dir/digest" || true
		since >"$dir/safe"
	} 2>"$dir/time" | tee "$dir/log" | {
		grep -q '^bootable' || true # A commit, and an older build, have one stage.
		since >"$dir/bootable"
		[[ -z $warm ]] || { boot next "$merged" third && since >"$dir/whole"; }
		cat >/dev/null
	}
	[[ -s $dir/digest ]] || { cat "$dir/log" >&2 && false; }
	[[ -z $warm ]] || whole="; whole wait $(<"$dir/whole") s, warm boot $warm s"
	echo "$size, $1, ${build##*/}: bootable $(<"$dir/bootable") s, safe $(<"$dir/safe") s$whole; $(<"$dir/time") CPU-s; digest $(head -c 8 "$dir/digest")"
	jobs -p | xargs kill 2>/dev/null || true
	wait
	rm -rf "$dir/farm" "$dir"/disk?/farm
}

for _ in $(runs); do
	for kind in "${kinds[@]}"; do
		for build in "$BIN" ${OTHER:+"$OTHER"}; do
			measure "$kind"
		done
	done
done
if wanted cold; then
	echo "$size, only reading it: $(seconds dd if="$merged" of=/dev/null iflag=direct bs=16M status=none) s"
fi
