# The start of the scripts that fill a host: an origin on $PORT with the image a, and commands to start a node in fs and to fill that.
# shellcheck shell=bash
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d "${TMPDIR:-/var/tmp}/sbr.XXXXXX"); cd "$W" || exit 2; PIDS=()
# Only live jobs are killed, since the ID of an ended one may by now belong to another process.
cleanup() { kill -9 $(jobs -pr) 2>/dev/null; wait 2>/dev/null; cd /; umount "$W/fs" 2>/dev/null || umount -l "$W/fs" 2>/dev/null; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
for _ in $(seq 50); do "$SB" images >/dev/null 2>&1 && break; sleep .1; done
head -c 4M /dev/urandom >a.raw; "$SB" publish a.raw --format raw --name a --to $O >/dev/null 2>&1 || exit 2
node() { "$SB" node --listen 127.0.0.1:$((PORT + 1)) --data fs/n --no-keep-awake 2>>node.log & NODE=$!; PIDS+=($NODE)
  for _ in $(seq 100); do "$SB" status --data fs/n >/dev/null 2>&1 && return; sleep .1; done; exit 2; }
fill() { for _ in 1 2; do cat /dev/zero >>fs/filler 2>/dev/null; sync -f fs; done; }
