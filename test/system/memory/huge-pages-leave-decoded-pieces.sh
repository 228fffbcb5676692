#!/usr/bin/env bash
# N2620: tuning.md (the node gives up decoded pieces when the machine runs short of memory) and R19: a host of 512 GiB has set 488 aside as huge
# pages for its guests, and has 22 of the other 24 free. The node took that for a lasting shortage, and kept 8 MiB of decoded pieces
# whatever its --memory, with no warning. So it decoded a piece again for nearly every read.
# Cause: measure (internal/node/memory/allocator.go) compared MemAvailable, which never counts that pool, with MemTotal, which does.
# The figures are in a made-up meminfo that only this script's processes see. CONTROL=1 has the same 24 GiB, and no pool.
. "${LIB:?}/preamble.bash"
name_origins $A; origin A; SIZE=96M pub rc1
pool=$((CONTROL ? 0 : 488))
printf 'MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %d kB\nHugePages_Total: %d\nHugePages_Free: %d\nHugepagesize: 1048576 kB\nHugetlb: %d kB\n' \
  $((24 + pool << 20)) $((22 << 20)) $((22 << 20)) $pool $pool $((pool << 20)) >meminfo
mount --bind meminfo /proc/meminfo || broken meminfo
MEMORY=512MiB node 1 --no-keep-awake; sleep 2 # it measures the machine every second
uri=$("$SB" attach rc1 --vm vm 2>said) && nbdcopy "$uri" null: && nbdcopy "$uri" null: || broken reading
limit=$("$SB" status --json | jq -e '.decoded.limit / 1048576 | floor') || broken status
[ "$limit" -ge 96 ] || wrong "with 22 GiB free and --memory 512MiB, the node keeps at most $limit MiB of decoded pieces"
right "the node may keep $limit MiB of decoded pieces"
