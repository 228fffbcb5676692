#!/bin/bash
# Shows only sometimes.
# W7 and docs/hosts.md ("on a full host, a trim that frees 4 KiB or more succeeds while the device can take its record"): once the node has
# restarted on a full XFS, a trim that would free 100 MiB gets ENOSPC. Without the restart it succeeds. So the guest cannot make room.
# Cause: acknowledge (internal/disk/overlay/receipt.go, N1's fix) must create a receipt at the first change after each Open, and XFS
# makes no file when it is nearly full. The trim's record itself has been written by then.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right. CONTROL=1 does not restart the node. Needs qemu-io and XFS.
PORT=28330
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d "${TMPDIR:-/var/tmp}/sbr.XXXXXX"); cd "$W" || exit 2; PIDS=()
cleanup() { kill -9 "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; umount "$W/fs" 2>/dev/null || umount -l "$W/fs" 2>/dev/null; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
for _ in $(seq 50); do "$SB" images >/dev/null 2>&1 && break; sleep .1; done
head -c 4M /dev/urandom >a.raw; "$SB" publish a.raw --format raw --name a --to $O >/dev/null 2>&1 || exit 2
node() { "$SB" node --listen 127.0.0.1:$((PORT + 1)) --data fs/n --no-keep-awake 2>>node.log & NODE=$!; PIDS+=($NODE)
  for _ in $(seq 100); do "$SB" status --data fs/n >/dev/null 2>&1 && return; sleep .1; done; exit 2; }
fill() { for _ in 1 2; do cat /dev/zero >>fs/filler 2>/dev/null; sync -f fs; done; }
mkdir fs; truncate -s 700M device; mkfs.xfs -q device >/dev/null && mount -o loop device fs || exit 2
node
SOCKET=$("$SB" attach a --vm v --size 1G --data fs/n) || exit 2; SOCKET=${SOCKET#*socket=}
# The guest is one QEMU process, which reconnects as with the forms that attach prints.
coproc GUEST { exec qemu-io -t writeback --image-opts "driver=nbd,server.type=unix,server.path=$SOCKET,export=v,reconnect-delay=15,discard=unmap" 2>&1; }
PIDS+=($GUEST_PID)
guest() { echo "$1" >&"${GUEST[1]}"; SAID=; local c; while [[ $SAID != *"qemu-io> " ]] && IFS= read -r -N1 -t 30 -u "${GUEST[0]}" c; do SAID+=$c; done; SAID=${SAID%qemu-io> }; }
read -r -N9 -t 10 -u "${GUEST[0]}" _ || exit 2
guest 'write -P 7 0 150M'; [[ $SAID = wrote* ]] || exit 2
guest flush; sync -f fs; fill
[ "${CONTROL:-}" = 1 ] || { kill -9 $NODE; wait $NODE 2>/dev/null; node; }
guest 'read 0 4k'; guest 'discard 0 100M'
[[ $SAID = "discard 104857600"* ]] && exit 0
grep -m1 'request failed' node.log; echo "WRONG: the guest cannot trim: $SAID"; exit 1
