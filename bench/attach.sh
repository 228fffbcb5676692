#!/usr/bin/env bash
# From "attach" on an empty node to the first bytes of the disk, on loopback, with both commands' start-up.
# The 300 GB image holds 4 GB of data, as 1 MiB in every 75; the rest is holes. Needs jq, qemu-io and python3.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:4GB >"$dir/4GB"
python3 - "$dir/4GB" "$dir/300GB" <<'PYTHON'
import sys
with open(sys.argv[1], "rb") as small, open(sys.argv[2], "wb") as large:
    while chunk := small.read(1 << 20):
        large.write(chunk)
        large.seek(74 << 20, 1)
    large.truncate()
PYTHON
for image in 4GB 300GB; do
	"$BIN" publish "$dir/$image" --name $image --store "$dir/store" &>/dev/null
done
start_origin

first_bytes() { qemu-io -r -f raw -c 'read 0 4k' "$("$BIN" attach "$1" --vm vm --data "$dir/node")"; }
for _ in $(runs); do
	for image in 4GB 300GB; do
		start_node
		echo "$image: $(seconds first_bytes $image) s"
		stop_node
	done
done
