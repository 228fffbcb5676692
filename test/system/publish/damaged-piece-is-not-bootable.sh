#!/bin/bash
# X113, promise 6 and the brief: a bootable image can be read while an origin is up. A piece of rc1 has rotted on the only origin.
# A plain publish of rc2, which shares it, says "bootable" and dies. rc2's name is spent, and its reads fail after --read-patience, here 5 s.
# Cause: Upload.Finish (internal/upload/stages.go) binds the name before the origins have read the pieces that it reuses.
# CONTROL=1 damages nothing.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
same() { timeout 40 qemu-img compare -f raw -F raw "$1" "$2" >said 2>&1; }
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; SIZE=64M pub rc1; cp rc1.raw rc2.raw; io rc2.raw 'write -P 7 0 64k'; sleep 3; pack=$(ls -S sA/packs/* | head -n 1)
[ "$CONTROL" = 1 ] || dd if=/dev/zero of="$pack" bs=4k seek=256 count=1 conv=notrunc,fsync status=none
mkfifo progress; "$SB" publish rc2.raw --force-raw --name rc2 >progress 2>&1 & PID[P]=$!
{ grep -q '^bootable' && SIG=KILL stop P; } <progress
node 1 --read-patience 5s; uri=$("$SB" attach rc2 --vm vm 2>said) && same "$uri" rc2.raw && right "the disk is whole"
mv said answer; head -c 4M /dev/urandom >rc2.raw
sb publish rc2.raw --force-raw --name rc2 && right "the name is not spent"
wrong "a bootable image cannot be read ($(head -n 1 answer)), and its name is spent"
