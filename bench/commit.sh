#!/usr/bin/env bash
# Usage: commit.sh [SIZE...]
# Times commit on an image of each SIZE (default 3GiB and 28GiB), with a cold cache: of an untouched disk, after 1,000 scattered
# writes of 4 KiB, and after 1 GB in a row. Needs jq, fio, and room for half the largest SIZE and 4 GB more.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

start_origin
(($#)) || set -- 3GiB 28GiB

# measure SIZE NAME [FIO_FLAG...]
measure() {
	start_node
	local uri
	uri=$("$BIN" attach "rc$1" --vm vm --data "$dir/node")
	if (($# > 2)); then
		fio --name=guest --ioengine=nbd --uri="$uri" --size="$size" --refill_buffers --randrepeat=0 "${@:3}" >/dev/null
	fi
	echo "$1, $2: $(seconds "$BIN" commit vm --name "$2$1" --data "$dir/node" --to $origin --key "$dir/key" 2>/dev/null) s"
	stop_node
}

for label; do
	size=$(numfmt --from=auto "${label%B}")
	"$BIN" lab image "gen:$label" | "$BIN" publish - --size "$label" --name "rc$label" --to $origin --key "$dir/key" >/dev/null
	measure "$label" untouched
	measure "$label" scattered --rw=randwrite --bs=4k --number_ios=1000
	measure "$label" sequential --rw=write --bs=1m --io_size=1000000000
done
