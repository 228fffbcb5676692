#!/usr/bin/env bash
# How fast one origin serves a storm from a store that is not in the page cache. Needs jq. Arguments go to bench/askers.
#   SCRATCH  must be on a disk (default: /var/tmp)
#   STORE    a store with an image named rc, which is made if it is missing
#   PARTS    the parts of the image to ask for. A storm reads about 0.6, and each of two origins is asked for half of that.
#   EVICT_EVERY  drops one pack from the page cache every so many seconds, as if the image did not fit in memory
: "${SCRATCH:=/var/tmp}"
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

: "${STORE:=$dir/first}"
[[ -n ${ASKERS:-} ]] || go build -o "${ASKERS:=$dir/askers}" ./bench/askers
[[ -d $STORE ]] || "$BIN" lab image gen:5GiB | "$BIN" publish - --size 5GiB --name rc --format raw --store "$STORE" &>/dev/null
cp -al "$STORE" "$dir/store"

stop_all() {
	jobs -p | xargs kill 2>/dev/null || true
	wait
}

evict() { for pack in "$dir"/store/packs/*; do dd if="$pack" iflag=nocache count=0 status=none && sleep "$1"; done; }

# At its first start, an origin writes its reserve of free space.
start_origin
sleep 2
stop_all

for _ in $(runs); do
	for part in ${PARTS:-1 0.6 0.3 0.05}; do
		start_origin
		pid=$!
		evict 0
		[[ -z ${EVICT_EVERY:-} ]] || while :; do evict "$EVICT_EVERY"; done &
		cpu=$(nanoseconds $pid)
		"$ASKERS" -origin $origin -key "$dir/key" -store "$STORE" -image rc -part "$part" "$@" >"$dir/result"
		jq -r --arg part "$part" --argjson cpu $(($(nanoseconds $pid) - cpu)) --argjson disk "$(awk '/^read_bytes/ {print $2}' /proc/$pid/io)" '
			def r: . * 100 | round / 100;
			"part \($part): \(.bytes / .seconds / 1e6 | round) MB/s, \($cpu / .bytes | r) CPU-s a GB, read \($disk / .bytes | r) times what it sent; " +
			"waits: median \(.median_ms | r) ms, p99 \(.p99_ms | r) ms"' "$dir/result"
		stop_all
	done
done
