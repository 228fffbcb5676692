#!/bin/bash
# X110, promise 5 and docs/hosts.md: "A resumed disk becomes kept again when its run ends."
# A VM has a disk that lasts, with writes. `run --resume` takes it, and the job fails before it opens the disk. The disk is deleted.
# Cause: State.JobEnded (internal/node/life/rules.go) spares only a disk that was kept before the job.
# CONTROL=1 keeps the disk first.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
disk() { curl -s --unix-socket n1/control.sock "http://localhost/v1/disks/$1" | jq -er "$2"; } # disk VM FILTER
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1; node 1
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' || broken "a written disk"
[ "$CONTROL" = 1 ] && sb detach vm --keep
sb run rc1 --vm vm --resume -- sh -c 'sleep 1; exit 3'; code=$?
disk vm .written >/dev/null || wrong "run --resume exited $code, and deleted an attached disk with writes that its job never opened"
right "the disk is still there"
