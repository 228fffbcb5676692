#!/usr/bin/env bash
# Usage: parts.sh
# Times page faults on a part of 256 MiB, beside a local file in the page cache and a read-only --file with the same bytes.
# Prints the milliseconds of every run, in order. Needs root, jq and Python.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

"$BIN" lab image gen:256MiB >"$dir/memory"
head -c 1M /dev/urandom >"$dir/disk"
export SWARMBOOT_DATA=$dir/node SWARMBOOT_LOG_LEVEL=error
"$BIN" publish "$dir/memory" --name plain --store "$dir/store" &>/dev/null

# The load "all" touches each page in order, and "scattered" 500 pages at random.
toucher='
import mmap, os, random, sys, time
pages = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
places = random.Random(1).sample(range(0, len(pages), 4096), 500)
began = time.perf_counter()
pages[::4096] if sys.argv[1] == "all" else [pages[at] for at in places]
print(round((time.perf_counter() - began) * 1000, 1))'
touching() { python3 -c "$toucher" "$@"; }
as_job() { "$BIN" run "$1" -- python3 -c "$toucher" "$2" "$3"; }

declare -A took
for run in $(runs); do
	for load in all scattered; do
		echo "$run$load" >"$dir/state" # each image is new, so it has no plan
		"$BIN" publish "$dir/disk" --name "snap-$run-$load" --part memory="$dir/memory" --part state="$dir/state" --parent plain --store "$dir/store" &>/dev/null
	done
done
start_origin
for run in $(runs); do
	for load in all scattered; do
		snap=snap-$run-$load
		start_node
		took[$load local]+=" $(touching $load "$dir/memory")"
		took[$load empty-host]+=" $(as_job "$snap" $load '{part:memory}')"
		took[$load first-guest]+=" $(as_job "$snap" $load '{part:memory}')"
		took[$load file]+=" $("$BIN" run plain --read-only -- python3 -c "$toucher" $load '{file}')"
		path=$("$BIN" attach "$snap" --vm vm --json | jq -r '.parts[0].path')
		touching $load "$path" >/dev/null
		took[$load later-guest]+=" $(as_job "$snap" $load '{part:memory}')"
		"$BIN" detach vm
		for image in plain "$snap"; do took[run ${image%%-*}]+=" $(jq -n "$(seconds "$BIN" run "$image" -- true) * 1000")"; done
		stop_node
	done
done
for case in "${!took[@]}"; do printf '%-24s%s\n' "$case" "${took[$case]}"; done | sort
