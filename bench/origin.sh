#!/usr/bin/env bash
# The origins' CPU time for each GB that they send in a cold storm. Needs root and jq.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

for _ in $(runs); do
	"$BIN" lab storm --json --tmpfs --dir "$dir" --hosts "${HOSTS:-8}" --host-mbit 1000 --origin-mbit 10000 2>"$dir/log" |
		jq -r '"\(.origin_cpu_s / .traffic.origins_sent * 1e11 | round / 100) CPU-s a GB, for \(.traffic.origins_sent / 1e6 | round) MB"'
done
