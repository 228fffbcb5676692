#!/bin/bash
# X21: An origin's disk hangs, and a host asks for pieces that are all in the page cache. One of those pages carries the kernel's mark for
# read-ahead, so reading it waits for the device. The origin must go on answering its health checks.
# Usage: $0 PATH_TO_SWARMBOOT. Needs root, a loop device, nbdkit, nbdfuse, fio, qemu-io, curl and Linux 6.5. CONTROL=1 hangs the disk with no marked page.
# Runs alone.
PORT=29110
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d "${TMPDIR:-/var/tmp}/sbm.XXXXXX"); cd "$W" || exit 2
PIDS=(); DISKPIDS=(); MOUNTS=(); CONTROL=${CONTROL:-0}
cleanup() {
  rm -f "$W"/*.eio; kill -CONT "${DISKPIDS[@]}" "${PIDS[@]}" 2>/dev/null
  for m in "${MOUNTS[@]}"; do fsfreeze -u "$m" 2>/dev/null; done
  [ ${#PIDS[@]} = 0 ] || { kill -9 "${PIDS[@]}"; wait "${PIDS[@]}"; } 2>/dev/null; cd /
  for m in "${MOUNTS[@]}"; do umount "$m" 2>/dev/null || umount -l "$m" 2>/dev/null; done
  for f in "$W"/*.fuse; do for _ in $(seq 50); do mountpoint -q "$f" || break; umount "$f" 2>/dev/null || sleep .1; done; done
  kill "${DISKPIDS[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$W"
}
trap cleanup EXIT; trap 'exit 2' INT TERM
fail() { echo "set-up failed: $*"; exit 2; }
wrong() { echo "WRONG: $*"; exit 1; }
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_KEEP_AWAKE=false SWARMBOOT_MEMORY=128MiB
O=127.0.0.1:$PORT; [ "${ORIGINS:-1}" = 1 ] || O=$O,127.0.0.1:$((PORT + 1))
echo "origins = [\"${O//,/\", \"}\"]" >sb.toml; "$SB" keygen --out k >/dev/null || fail keygen
listening() { for _ in $(seq 100); do (: <>"/dev/tcp/127.0.0.1/$1") 2>/dev/null && return; sleep .1; done; fail "nothing listens on $1"; }
# origin INDEX STORE [FLAGS] and node INDEX DATA [FLAGS] leave the process's ID in PID.
origin() { "$SB" origin --listen "127.0.0.1:$((PORT + $1))" --store "$2" --peers "$O" "${@:3}" 2>>"origin$1.log" & PID=$!; PIDS+=($PID); listening $((PORT + $1)); }
node() { "$SB" node --listen "127.0.0.1:$((PORT + $1))" --data "$2" "${@:3}" 2>>"node$1.log" & PID=$!; PIDS+=($PID)
  for _ in $(seq 100); do "$SB" status --data "$2" >/dev/null 2>&1 && return; sleep .1; done; cat "node$1.log"; fail "node $1"; }
stop() { kill "${2:--TERM}" "$1"; wait "$1" 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"
  for _ in 1 2 3 4 5; do "$SB" publish "$1.raw" --format raw --name "$1" --to "$O" "${@:2}" >pub.log 2>&1 && return; sleep 1; done; cat pub.log; fail "publish $1"; }
uncache() { for f; do dd if="$f" iflag=nocache count=0 status=none; done; }
# sick DIR SIZE mounts a file system (ext4, unless MKFS is set) whose device hangs while process KIT is stopped, and fails reads while the file EIO exists.
sick() { local n=${1//\//-}; mkdir -p "$1" "$n.fuse"; truncate -s "$2" "$n.img"; EIO=$W/$n.eio
  ${MKFS:-mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0} "$n.img" || fail mkfs
  nbdkit -f -U "$n.sock" --filter=error file "$n.img" error=EIO error-pread-rate=100% error-pread-file="$EIO" 2>/dev/null & KIT=$!; DISKPIDS+=($KIT)
  for _ in $(seq 50); do [ -S "$n.sock" ] && break; sleep .1; done
  nbdfuse "$n.fuse/d" --unix "$n.sock" 2>/dev/null & DISKPIDS+=($!)
  for _ in $(seq 50); do [ -e "$n.fuse/d" ] && break; sleep .1; done
  mount -o loop "$n.fuse/d" "$1" || fail "mount of a loop device on nbdfuse"; MOUNTS=("$W/$1" "${MOUNTS[@]}")
  LOOP=$(findmnt -no SOURCE "$1"); losetup --direct-io=on "$LOOP" || fail "direct I/O"; }

sick fs 300M; RA=$(blockdev --getra $LOOP); blockdev --setra 8192 $LOOP; trap 'blockdev --setra $RA $LOOP; cleanup' EXIT
head -c 8M /dev/urandom >fs/other
origin 0 fs/s --monitor 127.0.0.1:$((PORT + 5)); SIZE=100M pub rc1; stop $PID; unset 'PIDS[-1]'
sync -f fs; P=$(ls -S fs/s/packs/*.pack | head -1); uncache $P
if [ "$CONTROL" = 1 ]; then cat $P >/dev/null; else head -c 20M $P >/dev/null; fi # some program has read the start of the pack
origin 0 fs/s --monitor 127.0.0.1:$((PORT + 5)); OP=$PID; node 2 n --background-rate 1kB/s
U=$("$SB" attach rc1 --vm a --data n) && qemu-io -f raw -r -c 'read 0 4k' "$U" >/dev/null || fail attach
sleep 1; kill -STOP $KIT
fio --name=other --filename=fs/other --readonly --rw=randread --direct=1 --ioengine=libaio --iodepth=512 --bs=4k --thread >/dev/null 2>&1 & PIDS+=($!)
sleep 1; cmds=(); for i in $(seq 0 639); do cmds+=(-c "read $((i * 64))k 64k"); done
qemu-io -f raw -r "${cmds[@]}" "$U" >io 2>&1 & PIDS+=($!)
sleep 3; M=127.0.0.1:$((PORT + 5))
timeout 25 /usr/bin/python3 -c "
import urllib.request as u
while True: u.urlopen('http://$M/metrics', timeout=6).read()" 2>/dev/null # work that makes garbage, as a farm's reports do
h=$(curl -s -m 8 -o /dev/null -w '%{http_code}' $M/healthz); r=$(curl -s -m 8 -o /dev/null -w '%{http_code}' $M/readyz)
echo "the guest has had $(grep -c '^read' io) reads; /healthz $h, /readyz $r"
[ "$h$r" = 000000 ] || exit 0
wrong "with its disk hung, the origin has stopped altogether: /healthz and /readyz give no answer in 8 s"
