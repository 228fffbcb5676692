#!/bin/bash
# X123, docs/api.md: a disk's `trouble` says how the host has failed its guest.
# A guest's writes fail. After a restart of the node, the same disk of the same VM shows no trouble. The manual admits it.
# Cause: vm.trouble (internal/node/disks/describe.go) comes from counters in memory, which no record saves.
# CONTROL=1 leaves out the restart.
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

farm $A; origin A; SIZE=16M pub rc1; node 1; uri=$("$SB" attach rc1 --vm vm --overlay-limit 4MiB 2>said) || broken attach
io "$uri" 'write -P 7 0 16M'; await 5 disk vm '.trouble[0]' || broken "no trouble"
[ "$CONTROL" = 1 ] || { stop 1; node 1; }
disk vm '.trouble[0]' >/dev/null || wrong "after a restart, a disk whose writes had failed has the trouble $(disk vm .trouble)"
right "the trouble is still shown"
