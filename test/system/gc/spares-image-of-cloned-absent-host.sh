#!/bin/bash
# X100, promise 6: neither rm nor gc takes data that a disk needs. A host with a kept disk is off, and an exact clone of it runs and
# discards that disk. Once the grace has passed, here 5 s in place of 7 days, gc frees the image. The original then refuses its disk.
# Cause: the clone speaks under the original's ID, and State.graceLeft (internal/origin/catalog/trash.go) only delays the loss.
# CONTROL=1 runs the clone at another address.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Stated limit.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
set -u; ip link set lo up || exit 2
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}; W=$(mktemp -d) && cd "$W" || exit 2; declare -A PID
cleanup() { kill -9 $(jobs -pr); wait; cd /; findmnt -rno TARGET | grep "^$W/" | xargs -r umount -l; rm -rf "$W"; }
trap 'cleanup 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 said ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
sb() { "$SB" "$@" >said 2>&1; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }; A=127.0.0.1:7400 B=127.0.0.1:7401 V=127.0.0.1:7402
farm() { local l; l=$(printf '"%s",' "$@"); printf 'origins = [%s]\n[origin]\npeers = [%s]\n' "$l" "$l" >sb.toml; }
start_origin() { ${AS:-} "$SB" origin --listen "${!1}" --store "s$1" "${@:2}" 2>>"$1.log" & PID[$1]=$!; await 10 listens "${!1}"; }
origin() { start_origin "$@" || broken "origin $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
same() { timeout 40 qemu-img compare -f raw -F raw "$1" "$2" >said 2>&1; }
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; SIZE=16M pub rc1; truncate -s 700M fs.img; mkdir fs; export SWARMBOOT_DATA=$W/fs/n
mkfs.ext4 -q fs.img && loop=$(losetup -f --show fs.img) || broken "a loop device"; trap '{ cleanup; losetup -d $loop; } 2>/dev/null' EXIT
up() { mount "$loop" fs || broken mount
  "$SB" node --listen "127.0.0.1:741$1" --memory 128MiB --no-keep-awake --read-patience 5s --background-rate 100kB 2>>n.log & PID[n]=$!
  await 15 "$SB" status || broken "the host"; }
down() { stop n; umount fs || broken umount; }
up 0; sb attach rc1 --vm vm && uri=$("$SB" detach vm --keep) || broken attach; sleep 1; down; cp --sparse=always fs.img original.img
up "$CONTROL"; sb detach vm --discard && sb rm rc1 && sleep 2 && sb gc --grace 5s && sleep 7 && sb gc --grace 5s || broken "rm or gc"
mv said answer; down; blkdiscard -f "$loop" 2>said && dd if=original.img of="$loop" bs=64k conv=sparse,fsync status=none || broken restore; up 0; sleep 3
same "$uri" rc1.raw || wrong "the original's kept disk is lost, since gc said: $(head -n 1 answer)"
right "the original's kept disk is whole"
