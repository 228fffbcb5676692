#!/bin/bash
# X173, internal/origin/doc.go: time in which the origins are off does not count toward an ephemeral host's silence, here 30 s.
# A host with a disk is down for a reboot, for about 5 s of the origin's running time. In between the origin is paused for 35 s.
# The host is forgotten, and gc frees its disk's image.
# Cause: Catalog.Tick and Catalog.clock (internal/origin/catalog) add all the time since the last entry, paused or not.
# CONTROL=1 leaves out the pause.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
same() { timeout 40 qemu-img compare -f raw -F raw "$1" "$2" >said 2>&1; }
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

flags=(--ephemeral --ephemeral-silence 30s --read-patience 5s --background-rate 100kB)
farm $A; origin A; SIZE=16M pub rc1; node 1 "${flags[@]}"; uri=$("$SB" attach rc1 --vm vm 2>said) && sb rm rc1 || broken "attach or rm"
sleep 1; stop 1; sleep 2
[ "$CONTROL" = 1 ] || { kill -STOP "${PID[A]}"; sleep 35; kill -CONT "${PID[A]}"; }
sleep 2; sb gc || broken gc; mv said answer; node 1 "${flags[@]}"
same "$uri" rc1.raw || wrong "the disk is lost, since gc said: $(cat answer)"
right "the disk is whole"
