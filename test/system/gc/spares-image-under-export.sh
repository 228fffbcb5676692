#!/bin/bash
# X114, promise 6: neither rm nor gc takes data that a disk needs. While `export` runs on a slow link, its image is removed and
# collected. The export fails. docs/publishing.md admits it.
# Cause: an export makes no claim in the catalogue (Origin.resolve in internal/origin/resolve.go notes only hosts), so State.sweep frees it.
# CONTROL=1 leaves out the gc.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; SIZE=64M pub rc1; tc qdisc add dev lo root tbf rate 16mbit burst 128k latency 50ms || broken tc
timeout 50 "$SB" export rc1 out.raw >export.log 2>&1 & job=$!
await 20 compgen -G 'out.raw*partial' && sleep 1 && sb rm rc1 || broken "export or rm"
[ "$CONTROL" = 1 ] || sb gc
tc qdisc del dev lo root; wait $job || wrong "export exited $?: $(tail -n 1 export.log)"
cmp -s out.raw rc1.raw || wrong "the file has other bytes"
right "the export is whole"
