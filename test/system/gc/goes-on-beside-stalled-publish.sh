#!/bin/bash
# X24: one `publish --store` stalls, because its input does, and is then suspended. `gc` must not wait for it, and must spare the pieces of a removed image that it has reused.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed.
PORT=28050
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PIDS=()
cleanup() { kill -9 "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
for _ in $(seq 600); do "$SB" images >/dev/null 2>&1 && break; sleep .1; done
head -c 64M /dev/urandom >new.raw; { head -c 4M new.raw; head -c 4M /dev/urandom; } >old.raw
"$SB" publish old.raw --force-raw --name old --to $O >/dev/null 2>&1 || exit 2
"$SB" rm old >/dev/null || exit 2
mkfifo input; "$SB" publish - --force-raw --size 64MiB --name new --store s <input >publish.log 2>&1 & PUBLISH=$!; PIDS+=("$PUBLISH")
exec 3>input; head -c 63M new.raw >&3 || exit 2
for _ in $(seq 600); do compgen -G 's/incoming/*.keep1' >/dev/null && break; sleep .1; done
# The publisher pins the store for a moment after each search, so it is stopped at a time when it has no pin.
timeout 60 flock s/packs sh -c "kill -STOP $PUBLISH; while grep -h ^State: /proc/$PUBLISH/task/*/status | grep -qv stopped; do sleep .1; done" 3>&- ||
  { echo "WRONG: a stalled publish pins the store"; exit 1; }
timeout 60 "$SB" gc --grace 0 3>&-; code=$?
kill -CONT $PUBLISH
if [ $code = 124 ] || [ $code = 75 ]; then echo "WRONG: gc has freed nothing in 60 s beside a stalled publish"; exit 1; fi
[ $code = 0 ] || exit 2
tail -c 1M new.raw >&3; exec 3>&-
wait $PUBLISH || { echo "WRONG: $(cat publish.log)"; exit 1; }
{ "$SB" export new out.raw && cmp new.raw out.raw; } || { echo "WRONG: the image is not whole"; exit 1; }
