#!/bin/bash
# C1, I1 (known bug X9): an origin's disk is replaced, and while no origin runs, `publish --store` gives a name of the farm to other
# bytes and exits 0. The other origin comes back, and gives the first image with no warning. Once they meet, the name is disputed and refused.
# Cause: an empty folder is also how a new farm begins, and no origin answers then either.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed. CONTROL=1 leaves the other origin running.
PORT=25410
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PIDS=(); CONTROL=${CONTROL:-0}; BAD=0
# Only live jobs are killed, since the ID of an ended one may by now belong to another process.
cleanup() { kill -9 $(jobs -pr); wait; cd /; for m in "$W"/fs*/; do umount "$m" || umount -l "$m"; done; rm -rf "$W"; }
trap 'cleanup 2>/dev/null' EXIT
O1=127.0.0.1:$((PORT + 1)) O2=127.0.0.1:$((PORT + 2)); FARM=$O1,$O2
: >empty.toml; export SWARMBOOT_CONFIG=$W/empty.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_ORIGINS=$FARM
setup() { echo "set-up failed: $*"; tail -n 5 ./*.log 2>/dev/null; exit 2; }
wrong() { echo "WRONG: $*"; BAD=1; }
await() { local end=$((SECONDS + $1)); until "${@:2}" >/dev/null 2>&1; do ((SECONDS < end)) || return 1; sleep .1; done; }
"$SB" keygen --out k >/dev/null 2>&1 || setup keygen
# origin N [STORE]
origin() { "$SB" origin --listen "127.0.0.1:$((PORT + $1))" --store "${2:-s$1}" --peers "$FARM" 2>>"origin$1.log" & PIDS+=($!); OP[$1]=$!
  await 15 bash -c ": <>/dev/tcp/127.0.0.1/$((PORT + $1))" || setup "origin $1"; }
stop_origin() { kill "-${2:-TERM}" "${OP[$1]}"; wait "${OP[$1]}"; } 2>/dev/null
instep() { await 30 "$SB" images --check || setup "the origins are not in step"; }
mk() { head -c "${2:-2M}" /dev/urandom >"$1.raw"; }
pub() { "$SB" publish "$1.raw" --format raw --name "$1" --to "$FARM" "${@:2}" >>publish.log 2>&1; }
start_node() { "$SB" node --listen "127.0.0.1:$((PORT + 4 + $1))" --data "n$1" --read-patience 4s 2>>"node$1.log" & PIDS+=($!); NP[$1]=$!
  await 15 "$SB" status --data "n$1" || setup "node $1"; }
# reads NODE IMAGE FILE: a guest on that node reads the file's bytes from the image.
reads() { rm -f got; "$SB" run "$2" --data "n$1" -- sh -c 'nbdcopy "$SWARMBOOT_URI" got' >read.out 2>&1 && cmp -s got "$3"; }

origin 1; origin 2; instep
mk rc1; mk other; pub rc1 || setup publish
start_node 1; stop_origin 2
rm -rf s2; [ "$CONTROL" = 1 ] || stop_origin 1
"$SB" publish other.raw --format raw --name rc1 --store s2 >>publish.log 2>&1 || exit 0
[ "$CONTROL" = 1 ] || origin 1
reads 1 rc1 rc1.raw && wrong "publish --store of other bytes as rc1 exited 0, and a guest of rc1 reads the first ones"
origin 2; sleep 3
reads 1 rc1 other.raw && wrong "a guest of rc1 reads the second bytes"
reads 1 rc1 rc1.raw || wrong "the confirmed image is refused: $(tail -n 1 read.out)"
exit $BAD
