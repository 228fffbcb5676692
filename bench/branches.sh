#!/usr/bin/env bash
# What placement adds on a farm with 100 images of uneven popularity. Jobs start for longer than a storm can hold placement up.
# Arguments go to `lab storm`. Needs root, jq and 12 GB of memory.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

farm=(--images 100 --image gen:64MiB --train none --hosts 8 --guests 24 --scale 0.003 --spread "${SPREAD:-180s}" --node-flag=--memory=1GiB "$@")
for _ in $(runs); do
	storm "no placement" "${farm[@]}" --node-flag=--background-rate=1kB/s
	storm "the defaults" "${farm[@]}"
done
