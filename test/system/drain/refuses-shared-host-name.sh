#!/bin/bash
# X90: Two hosts have one name, and one origin has heard of only one of them. `drain NAME` must refuse. With CONTROL=1 both origins know both.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed.
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2
trap '{ kill $(jobs -pr); wait; cd /; rm -rf "$W"; } 2>/dev/null' EXIT
A=127.0.0.1:29110 B=127.0.0.1:29111; : >empty.toml; export SWARMBOOT_CONFIG=$W/empty.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null 2>&1 || exit 2
for origin in $A $B; do "$SB" origin --listen "$origin" --peers $A,$B --store "s${origin#*:}" 2>/dev/null & done
second=$B; [ "${CONTROL:-0}" = 1 ] && second=$A,$B
"$SB" node --data n1 --listen 127.0.0.1:29112 --memory 256MiB --origins $A,$B 2>/dev/null &
"$SB" node --data n2 --listen 127.0.0.1:29113 --memory 256MiB --origins $second 2>/dev/null &
await_names() {
	for _ in $(seq 300); do
		[ "$("$SB" hosts --json --origins "$1" 2>/dev/null | grep -oF "\"$HOSTNAME\"" | wc -l)" -ge "$2" ] && return
		sleep .1
	done
	exit 2
}
await_names $A 1; for origin in ${second//,/ }; do await_names "$origin" 2; done
if "$SB" drain "$HOSTNAME" --origins $A,$B 2>error; then echo "WRONG: it drained one of two hosts with that name"; exit 1; fi
grep 'fits several hosts' error || { cat error; exit 2; }
