#!/bin/bash
# X180, CHANGELOG: neither detach nor --ttl deletes a disk after a failed `attach --resume`. A disk is kept with no time to live.
# `attach --resume --ttl` is killed before it has printed, and its repeat fails too. `detach --keep` follows. The disk then expires.
# Cause: only the first reply has was_kept, so attachCommand.keepAgain (internal/cli/attach.go) never runs, and --keep leaves the new time.
# CONTROL=1 leaves out the killed try.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
disk() { curl -s --unix-socket n1/control.sock "http://localhost/v1/disks/$1" | jq -er "$2"; } # disk VM FILTER
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1; node 1; resume=(attach rc1 --vm vm --resume --ttl 6s)
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && sb detach vm --keep || broken "a kept disk"
if [ "$CONTROL" != 1 ]; then
  mkfifo pipe; exec 3<>pipe; timeout 1 cat /dev/zero >&3 # a full pipe holds its answer up
  "$SB" "${resume[@]}" >&3 2>first.log & PID[first]=$!; await 2 disk vm '.kept | not'; SIG=KILL stop first
fi
"$SB" "${resume[@]}" >/dev/full 2>said && broken "the resume did not fail"
sb detach vm --keep || broken keep; sleep 10
disk vm .kept >/dev/null || wrong "the time to live of a resume that never succeeded deleted a kept disk"
right "the disk is still kept"
