#!/bin/bash
# X101, promise 6: neither rm nor gc takes data that a disk needs. An ephemeral host with a live disk is cut off for longer
# than its silence, here 5 s in place of 15 minutes. gc frees the removed image, and the disk fails when the network is back.
# Cause: State.lapse (internal/origin/catalog/departure.go) drops the host's claims, and State.graceLeft gives no grace for that.
# CONTROL=1 does not cut it off.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
same() { timeout 40 qemu-img compare -f raw -F raw "$1" "$2" >said 2>&1; }
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
# The firewall knows a daemon that was started with AS=$MARKED by its group.
MARKED="setpriv --regid 1 --clear-groups"; heal() { nft flush ruleset; }
cut_off() { nft "table ip cut { chain out { type filter hook output priority 0; meta skgid 1 drop; tcp dport $1 drop; }; }" || broken nft; }
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; SIZE=16M pub rc1; AS=$MARKED node 1 --ephemeral --ephemeral-silence 5s --read-patience 10s --background-rate 100kB
uri=$("$SB" attach rc1 --vm vm 2>said) && io "$uri" 'write -P 7 0 64k' && io rc1.raw 'write -P 7 0 64k' || broken "a written disk"; sleep 2
[ "$CONTROL" = 1 ] || cut_off 7411
sleep 20; sb rm rc1 || broken rm; sb gc; mv said answer; heal; await 30 sb status; sleep 3
same "$uri" rc1.raw || wrong "the live disk fails ($(head -n 1 said)), since gc said: $(cat answer)"
right "the disk is whole"
