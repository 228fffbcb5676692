#!/bin/bash
# X110, promise 5 and docs/hosts.md: a clean-up step can always call a plain detach, which leaves a kept disk alone.
# A kept disk is resumed. QEMU opens it, rejects a mistyped device and exits, so no guest has run. A plain detach deletes the disk.
# Cause: vm.unclaimed (internal/node/disks/steps.go) takes any connection for a guest's claim.
# CONTROL=1 mistypes an option that QEMU rejects before it opens the disk.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
disk() { curl -s --unix-socket n1/control.sock "http://localhost/v1/disks/$1" | jq -er "$2"; } # disk VM FILTER
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1; node 1; command -v qemu-system-x86_64 >/dev/null || broken "no QEMU"
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && sb detach vm --keep || broken "a kept disk"
drive=$("$SB" attach rc1 --vm vm --resume --format qemu 2>said) || broken resume
typo="-device virtio-nett"; [ "$CONTROL" = 1 ] && typo=-devise
timeout 20 qemu-system-x86_64 -m 64 -display none -drive "$drive" $typo 2>said; [ $? = 1 ] || broken "QEMU did not fail"
sb detach vm
disk vm .written >/dev/null || wrong "a plain detach deleted a kept disk, although no guest had run on it since its resume"
right "the disk is still there"
