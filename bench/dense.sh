#!/usr/bin/env bash
# Usage: dense.sh GUESTS SCALE [FLAG...]
# Many guests boot at once on one host. Each reads SCALE of 700 MB, and thinks for 3.3 s. Flags go to "lab storm":
# --warm starts with a full cache, and --local serves each guest from a file instead. Needs root and jq.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

for _ in $(runs); do
	storm "$*" --hosts 1 --guests "$1" --image gen:2GiB --scale "$2" --think-scale "$(jq -n "1 / $2")" "${@:3}"
done
