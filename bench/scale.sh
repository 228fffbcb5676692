#!/usr/bin/env bash
# Usage: scale.sh HOSTS [FLAG...]
# A cold storm of many node processes in a square grid, with boots of a fiftieth of the real size.
# Flags go to "lab storm". Needs root, jq and 70 MB of memory a host.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

hosts=${1:?give the number of hosts}
shift
for _ in $(runs); do
	"$BIN" lab storm --image gen:4GiB --scale 0.02 --host-mbit 1000 --origin-mbit 10000 --tmpfs \
		--hosts "$hosts" --rack-size "$(jq -n "$hosts | sqrt | round")" "$@"
done
