#!/usr/bin/env bash
# Runs one standard storm of recorded boots, two guests a host, checks every byte, and prints one line.
#
#   storms.sh STORM swarmboot|libtorrent|local [FLAG...]     the flags go to "lab storm"
#
#   same      three earlier boots of this image are known
#   paused    the same, and a tenth of the hosts freeze from 1 s to 16 s
#   next      a rebuilt release that has never booted; three boots of the last release are known
#   blind     no earlier boot is known
#   private   next, and each guest also reads 3% of its bytes at random places
#   warm      next, but every host has booted the last release, and the guests start as publishing ends
#
#   HOSTS        default 40
#   HOST_MBIT    each host's link; default 1000
#   ORIGIN_MBIT  the origins' links together; default 25 for each host
#   IMAGES       a folder that keeps the two images (7 GB) between runs
#
# Needs root, iproute2, jq, nbdkit and up to 2 GB of memory a host. libtorrent also needs
# g++, make, pkgconf, libtorrent-rasterbar-dev and nbdkit-plugin-dev.
storm=${1:-} system=${2:-}
if [[ ! "$storm $system" =~ ^(same|paused|next|blind|private|warm)\ (swarmboot|libtorrent|local)$ ]]; then
	sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2
	exit 2
fi
images=${IMAGES:+$(realpath -m "$IMAGES")}
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
boots=testdata/boots hosts=${HOSTS:-40} images=${images:-$dir}

# use PREFIX RELEASE adds the flags for a release's image and traces, and makes the image if need be.
use() {
	local image=$images/$2.raw
	if [[ ! -e $image ]]; then
		mkdir -p "$images"
		"$BIN" lab image "layout:$boots/layouts/$2.csv.gz" | dd of="$image.partial" bs=64K iflag=fullblock conv=sparse status=none
		mv "$image.partial" "$image"
	fi
	flags+=("$1image" "$image" "$1traces" "$boots/traces/$2")
}

flags=(--hosts "$hosts" --host-mbit "${HOST_MBIT:-1000}" --origin-mbit "${ORIGIN_MBIT:-$((25 * hosts))}" --think-scale 0.0417)
case $storm in
same | paused | blind) use -- rc1 ;;&
next | private | warm)
	use -- rc2-rebuilt
	use --previous- rc1
	flags+=(--train previous)
	;;&
paused) flags+=(--fault "1s:pause:10%,16s:resume:10%") ;;
blind) flags+=(--train none) ;;
private) flags+=(--add-private 0.03) ;;
warm) [[ $system != swarmboot ]] || flags+=(--warm --placed --at-publish) ;; # the others have no use for the last release's cache
esac

case $system in
swarmboot) lab=("$BIN" lab storm --json) ;;
local) lab=("$BIN" lab storm --json --local) ;;
libtorrent)
	make -s -j3 -C bench/libtorrent
	go build -o "$dir/libtorrent" ./bench/libtorrent
	lab=("$dir/libtorrent")
	;;
esac

"${lab[@]}" --tmpfs --dir "$dir" "${flags[@]}" "${@:3}" | jq -r --arg storm "$storm" --arg system "$system" '
	def r: . * 100 | round / 100; select(.guests) |
	"\($storm) \($system), \(.workload.hosts) hosts: slowest \(.guests.boot_s.max | r) s, median \(.guests.boot_s.median | r) s" +
	(if $storm == "warm" then ", after \(.publish_s | r) s to publish" else "" end) +
	"; worst read \(.guests.reads.max_ms | round) ms; \(.nodes.cpu_s.median) CPU-s a host; origins sent \(.origin_wire_bytes / 1e6 | round) MB; " +
	"\(.guests.wrong_bytes + (.faulted_guests.wrong_bytes // 0)) wrong bytes; \(if .problems == [] then "passed" else "FAILED: \(.problems[0] | tojson)" end)"'
