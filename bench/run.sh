#!/usr/bin/env bash
# What "run" adds to a job, and how soon a killed job's disk is gone, for a 30 GB image with 256 MB of data. Needs jq.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:256MB >"$dir/image"
truncate -s 30GB "$dir/image"
"$BIN" publish "$dir/image" --name rc --format raw --store "$dir/store" &>/dev/null
start_origin
start_node
export SWARMBOOT_DATA=$dir/node

for _ in $(runs); do
	echo "an empty job: $(seconds "$BIN" run rc -- true) s"
	"$BIN" run rc --vm killed -- sleep 600 &
	disown
	await test -d "$dir/node/vms/killed"
	sleep "0.$RANDOM"
	kill -KILL $!
	echo "after SIGKILL: $(seconds await test ! -d "$dir/node/vms/killed") s"
	echo "drain: $(seconds "$BIN" drain) s"
	"$BIN" drain --undo >/dev/null
done
