#!/bin/bash
# X110, promise 5 and docs/hosts.md: a resumed disk becomes kept again if it is detached before any process has connected.
# A kept disk is resumed, no guest starts, and a commit of it fails since the name is taken. The clean-up's plain detach deletes it.
# Cause: Table.Changes (internal/node/disks/changes.go) notes a use, and vm.unclaimed (steps.go) takes any use for a guest's claim.
# CONTROL=1 leaves out the commit.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
disk() { curl -s --unix-socket n1/control.sock "http://localhost/v1/disks/$1" | jq -er "$2"; } # disk VM FILTER
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1; pub taken; node 1
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && sb detach vm --keep && sb attach rc1 --vm vm --resume || broken "a resumed disk"
[ "$CONTROL" = 1 ] || ! sb commit vm --name taken || broken "the commit did not fail"
sb detach vm
disk vm .written >/dev/null || wrong "a plain detach deleted a kept disk that only a failed commit had touched since its resume"
right "the disk is still there"
