#!/usr/bin/env bash
# Usage: busy-origin.sh [SIZE]
# Prints the seconds until an overlay of 1 MiB on an image of SIZE (default: 4GiB) is bootable: on an idle origin, beside 16 commits of
# that image, and beside guests whose reads the origin has only on its disk. Each guest makes 100 reads of 64 KiB a second.
#   GUESTS   how many (default: 16)
#   LATENCY  of each read of the origin's disk (default: 1ms)
#   DISK     the MB a second that it reads (default: 1000)
# Needs root, jq, fio and qemu-utils. Run it in a network and mount namespace of its own.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"
source bench/disks.sh

size=${1:-4GiB} count=0
bytes=$(numfmt --from=auto "${size%B}")
export SWARMBOOT_ORIGINS=$origin SWARMBOOT_KEY=$dir/key XDG_CACHE_HOME=$dir/cache

trap 'remove_disks; finish' EXIT
add_disk "$dir/store" $((bytes / 2000000 + 1024)) -latency "${LATENCY:-1ms}" -rate "${DISK:-1000}"
start_origin
daemon=$!
digest=$("$BIN" lab image "gen:$size" | "$BIN" publish - --size "$size" --name base --to $origin 2>/dev/null)
"$BIN" node --data "$dir/node" --listen 127.0.77.2:27400 --memory 256MiB --cache-size 16MiB --background-rate 1kB/s --monitor off --log-level error &
await "$BIN" status --data "$dir/node"

megabytes_read() { awk '/^read_bytes/ {printf "%d", $2 / 1e6}' "/proc/$daemon/io"; }

# release LABEL
release() {
	local overlay=$dir/$((++count)).qcow2 before began
	qemu-img create -q -f qcow2 "$overlay" "$bytes"
	qemu-io "$overlay" -c "write -P $count $((count * 16))M 1M" >/dev/null
	qemu-img rebase -u -F raw -b "base@$digest" "$overlay"
	before=$(megabytes_read) began=$EPOCHREALTIME
	"$BIN" publish "$overlay" --base base --name "release$count" --to $origin 2>&1 >/dev/null | {
		grep -q '^bootable'
		jq -nj "\"$1: bootable after \(($EPOCHREALTIME - $began) * 100 | round / 100) s\""
		cat >/dev/null
	}
	echo "; the origin read $(($(megabytes_read) - before)) MB"
}

for _ in $(runs); do release idle; done

for run in $(runs); do
	commits=() used=$(nanoseconds $daemon) read=$(megabytes_read) since=$EPOCHREALTIME
	for job in {1..16}; do
		"$BIN" run base --data "$dir/node" --commit "commit$run-$job" -- qemu-io -f raw '{uri}' -c "write -P $((run * 16 + job)) 0 4k" &>/dev/null &
		commits+=($!)
	done
	until (($(megabytes_read) > read + 50)); do sleep 0.02; done # they have begun to reread
	release "beside 16 commits"
	for commit in "${commits[@]}"; do wait "$commit"; done
	jq -nr "\"  the commits took \(($EPOCHREALTIME - $since) * 10 | round / 10) s; with the release, $(($(megabytes_read) - read)) MB and \
\(($(nanoseconds $daemon) - $used) / 1e7 | round / 100) CPU-s of the origin\""
done

while true; do
	for pack in "$dir"/store/packs/*; do dd if="$pack" iflag=nocache count=0 status=none; done
	sleep 2
done &
guests=()
for guest in $(seq "${GUESTS:-16}"); do
	fio --name=guest --ioengine=nbd --uri="$("$BIN" attach base --vm "guest$guest" --data "$dir/node")" --rw=randread --bs=64k --rate_iops=100 \
		--rate_process=poisson --randrepeat=0 --time_based --runtime=600 --output-format=json --output="$dir/guest$guest.json" &
	guests+=($!)
done
sleep 4
for _ in $(runs); do release "beside ${#guests[@]} guests"; done
kill -INT "${guests[@]}"
wait "${guests[@]}" || true
sed -sn '/^{/,$p' "$dir"/guest*.json | jq -sr 'map(.jobs[0].read) | def ms: . / 1e5 | round / 10;
	"  the guests made \(map(.iops) | add | round) reads a second; the slowest 1% took from \(map(.clat_ns.percentile["99.000000"]) | max | ms) ms, and the worst \(map(.clat_ns.max) | max | ms)"'
