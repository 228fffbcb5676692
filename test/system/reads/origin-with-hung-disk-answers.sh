#!/usr/bin/env bash
# X21: An origin's disk hangs, and a host asks for pieces that are all in the page cache. One of those pages carries the kernel's mark for
# read-ahead, so reading it waits for the device. The origin must go on answering its health checks.
# Needs root, a loop device, nbdkit, nbdfuse, fio, qemu-io, curl and Linux 6.5. CONTROL=1 hangs the disk with no marked page.
# Runs alone.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_KEEP_AWAKE=false; farm $A
uncache() { for f; do dd if="$f" iflag=nocache count=0 status=none; done; }
# sick DIR SIZE mounts a file system (ext4, unless MKFS is set) whose device hangs while process KIT is stopped, and fails reads while the file EIO exists.
sick() { local n=${1//\//-}; mkdir -p "$1" "$n.fuse"; truncate -s "$2" "$n.img"; EIO=$W/$n.eio
  ${MKFS:-mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0} "$n.img" || broken mkfs
  nbdkit -f -U "$n.sock" --filter=error file "$n.img" error=EIO error-pread-rate=100% error-pread-file="$EIO" 2>/dev/null & KIT=$!
  wait_for test -S "$n.sock"
  nbdfuse "$n.fuse/d" --unix "$n.sock" 2>/dev/null &
  wait_for test -e "$n.fuse/d"
  LOOP=$(loop_device --direct-io=on "$n.fuse/d") && mount "$LOOP" "$1" || broken "a loop device on nbdfuse"; }

sick fs 300M; RA=$(blockdev --getra $LOOP); blockdev --setra 8192 $LOOP; trap 'blockdev --setra $RA $LOOP' EXIT # the setting would outlast the device's use
head -c 8M /dev/urandom >fs/other
STORE=fs/s origin A --monitor 127.0.0.1:$((PORT + 5)); SIZE=100M pub rc1; stop A
sync -f fs; P=$(ls -S fs/s/packs/*.pack | head -1); uncache $P
if [ "$CONTROL" = 1 ]; then cat $P >/dev/null; else head -c 20M $P >/dev/null; fi # some program has read the start of the pack
STORE=fs/s origin A --monitor 127.0.0.1:$((PORT + 5)); node 2 --background-rate 1kB/s
U=$("$SB" attach rc1 --vm a --data n2) && qemu-io -f raw -r -c 'read 0 4k' "$U" >/dev/null || broken attach
sleep 1; kill -STOP $KIT
fio --name=other --filename=fs/other --readonly --rw=randread --direct=1 --ioengine=libaio --iodepth=512 --bs=4k --thread >/dev/null 2>&1 &
sleep 1; cmds=(); for i in $(seq 0 639); do cmds+=(-c "read $((i * 64))k 64k"); done
qemu-io -f raw -r "${cmds[@]}" "$U" >io 2>&1 &
sleep 3; M=127.0.0.1:$((PORT + 5))
timeout 25 /usr/bin/python3 -c "
import urllib.request as u
while True: u.urlopen('http://$M/metrics', timeout=6).read()" 2>/dev/null # work that makes garbage, as a farm's reports do
h=$(curl -s -m 8 -o /dev/null -w '%{http_code}' $M/healthz); r=$(curl -s -m 8 -o /dev/null -w '%{http_code}' $M/readyz)
echo "the guest has had $(grep -c '^read' io) reads; /healthz $h, /readyz $r"
[ "$h$r" = 000000 ] || exit 0
wrong "with its disk hung, the origin has stopped altogether: /healthz and /readyz give no answer in 8 s"
