#!/usr/bin/env bash
# What placing a release costs, and what it leaves for the storm to fetch: 16 hosts in racks of 4, small boots with
# many private reads, and origins at 25 Mb/s a host. Arguments go to `lab storm`. Needs root, jq and 8 GB of memory.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

for _ in $(runs); do
	"$BIN" lab storm --json --tmpfs --dir "$dir" --image gen:1GiB,release=2 --train previous --warm --placed \
		--hosts 16 --rack-size 4 --guests 1 --scale 0.1 --private 0.2 --think-scale 10 --host-mbit 1000 --origin-mbit 400 \
		--node-flag=--memory=256MiB "$@" 2>"$dir/log" |
		jq -r 'def r: . * 100 | round / 100; def mb: . / 1e5 | round / 10;
		"first release placed in \(.placing_s | r) s; next: \(.warmed_bytes / .workload.hosts | mb) MB a host, \(.warmed_from_origins | mb) MB from origins; " +
		"storm: \(.traffic.from_origins | mb) MB from origins, \(.traffic.from_other_racks | mb) from other racks, " +
		"\(.traffic.from_peers - .traffic.from_other_racks | mb) within racks; median \(.guests.boot_s.median | r) s, " +
		"slowest \(.guests.boot_s.max | r) s, reads p99 \(.guests.reads.p99_ms | r) ms, worst \(.guests.reads.max_ms | round) ms"'
done
