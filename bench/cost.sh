#!/usr/bin/env bash
# A node's CPU and memory with a 30 GB image, for 2 guests a host and for 32. Needs root, jq and 25 GB of memory.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

farm=(--image gen:30GB --host-mbit 1000 --origin-mbit 10000)
for _ in $(runs); do
	storm "8 hosts of 2 guests" "${farm[@]}" --hosts 8
	storm "1 host of 32 guests" "${farm[@]}" --hosts 1 --guests 32
done
