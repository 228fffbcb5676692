#!/usr/bin/env bash
# X114, promise 6: neither rm nor gc takes data that a disk needs. While `export` runs on a slow link, its image is removed and
# collected. The export fails. docs/publishing.md admits it.
# Cause: an export makes no claim in the catalogue (Origin.resolve in internal/origin/resolve.go notes only hosts), so State.sweep frees it.
# CONTROL=1 leaves out the gc.
. "${LIB:?}/preamble.bash"
farm $A; origin A; SIZE=64M pub rc1; tc qdisc add dev lo root tbf rate 16mbit burst 128k latency 50ms || broken tc
timeout 50 "$SB" export rc1 out.raw >export.log 2>&1 & job=$!
await 20 compgen -G 'out.raw*partial' && sleep 1 && sb rm rc1 || broken "export or rm"
[ "$CONTROL" = 1 ] || sb gc
tc qdisc del dev lo root; wait $job || wrong "export exited $?: $(tail -n 1 export.log)"
cmp -s out.raw rc1.raw || wrong "the file has other bytes"
right "the export is whole"
