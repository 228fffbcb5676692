#!/bin/bash
# X100, promise 6: neither rm nor gc takes data that a disk needs. A new host keeps a disk while A is down, and is switched off.
# B, which alone knew it, is merely restarted. Once the grace has passed, here 5 s in place of 7 days, gc frees the disk's image.
# Cause: Catalog.Arrive (internal/origin/catalog/hearing.go) notes a host only in memory, and even a clean stop does not save that.
# CONTROL=1 does not restart B.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
same() { timeout 40 qemu-img compare -f raw -F raw "$1" "$2" >said 2>&1; }
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
disk() { curl -s --unix-socket n1/control.sock "http://localhost/v1/disks/$1" | jq -er "$2"; } # disk VM FILTER
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A $B; origin A; origin B; SIZE=16M pub rc1; slow=(--read-patience 5s --background-rate 100kB); stop A; node 1 "${slow[@]}"
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && io rc1.raw 'write -P 7 0 64k' && uri=$("$SB" detach vm --keep) || broken "a kept disk"
sleep 2; stop 1
[ "$CONTROL" = 1 ] || { stop B; origin B; }
origin A; await 30 sb rm rc1 && await 30 sb gc --grace 5s && sleep 7 && sb gc --grace 5s || broken "rm or gc"
mv said answer; node 1 "${slow[@]}"; sleep 3
same "$uri" rc1.raw || wrong "gc said '$(head -n 1 answer)', and the kept disk is lost: $(disk vm .refused)"
right "the kept disk is whole"
