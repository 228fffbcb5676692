#!/bin/bash
# What is left of X24: one `publish --store` stalls, because its input does. `gc` of another, removed image then waits for as long as the publish lives, and exits 75 after 10 minutes.
# Cause: the origin cannot see which pieces another process relies on, so that holds the store's lock until it ends.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 stalls no publish.
PORT=28050
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PIDS=()
cleanup() { kill "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
for _ in $(seq 50); do "$SB" images >/dev/null 2>&1 && break; sleep .1; done
head -c 4M /dev/urandom | "$SB" publish - --format raw --size 4M --name old --to $O >/dev/null 2>&1 || exit 2
"$SB" rm old >/dev/null || exit 2
if [ "${CONTROL:-}" != 1 ]; then
  mkfifo input; "$SB" publish - --format raw --size 64M --name new --store s <input >/dev/null 2>&1 & PIDS+=($!)
  exec 3>input; head -c 32M /dev/urandom >&3 || exit 2 # this ends only once the publish has begun to read
fi
timeout 20 "$SB" gc; code=$?
if [ $code = 124 ] || [ $code = 75 ]; then echo "WRONG: gc has freed nothing in 20 s beside a stalled publish"; exit 1; fi
[ $code = 0 ] || exit 2
