#!/usr/bin/env bash
# N1702: R14, R12: `warm --farm --wait` returns once every rack holds the whole image. No fault is needed.
# Rack a has six hosts, and rack b has three. The command exits 0 although neither rack has the image, and it stays so if the image is too
# large for one cache. With the origin and rack b away, a guest in rack a cannot read it.
# Cause: divide (internal/swarm/grid/rows.go) pools racks of under minRow (4) hosts, and foldSmall moves strays into a full rack's row. Shares
# are dealt by row, so those racks hold one copy between them. The manual gives no least size for a rack.
# CONTROL=1 gives rack b four hosts.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A SWARMBOOT_KEEP_AWAKE=false; MEMORY=256MiB PROBE=vms
origin A; SIZE=48M pub base
last=9; [ "$CONTROL" != 1 ] || last=10
for i in 1 2 3 4 5 6; do node $i --rack a --cache-size 60MiB; done
for i in $(seq 7 $last); do node $i --rack b --cache-size 60MiB; done
for i in $(seq $last); do wait_for sb status --data n$i; done
"$SB" warm base --farm --wait 2>warm.log || { grep -qi rack warm.log && right "warm says so"; broken warm; }
sleep 2; stop A $(seq 7 $last)
held=$(du -cm n[1-6]/cache | tail -n 1 | cut -f 1)
uri=$("$SB" attach base --vm v --data n1 2>attach.log) || broken attach
timeout 15 qemu-img compare -q -f raw -F raw "$uri" base.raw && right "rack a serves the whole image"
[ "$held" -lt 48 ] || broken "the read failed, although rack a has $held MiB"
wrong "warm exited 0, rack a holds $held of 48 MiB, and its guest's read hangs"
