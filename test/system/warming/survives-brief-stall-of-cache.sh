#!/usr/bin/env bash
# N1707: R10, R14: a slow cache disk costs only time, and the code gives it 10 s. The cache disks of idle hosts stall for 3 s as a warming begins.
# `warm --farm --wait` exits 1 with "the disk does not answer", and `publish --warm` would move its tag with those hosts cold.
# Cause: Cache.Fault (internal/swarm/cache/kept.go) times the stall from the last call of an earlier warming, if nothing was written since.
# That holds by chance after a plain warming (1 of 32 hosts). Here that warming is slow and called off, so it holds for most.
# CONTROL=1 leaves the earlier warming out.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A SWARMBOOT_KEEP_AWAKE=false; MEMORY=256MiB PROBE=vms
truncate -s 600M dev && mkfs.ext4 -q dev && mkdir fs && mount -o loop dev fs || broken mount
origin A; SIZE=4M pub first; SIZE=8K pub second; stop A; origin A # so that hosts do not fetch the uploads
for i in $(seq 6); do mkdir n$i fs/$i; ln -s "$W/fs/$i" n$i/cache; node $i --background-rate 20kB/s; done
for i in $(seq 6); do wait_for sb status --data n$i; done
[ "$CONTROL" = 1 ] || { wait_for sb warm first --farm; sleep 4; wait_for sb rm first; }
sleep 14; freeze fs
"$SB" warm second --farm --wait 2>warm.log & warm=$!
sleep 3; fsfreeze -u fs
wait $warm && right "the warming waited for the disks"
grep -q 'does not answer' warm.log || broken warm
wrong "after a stall of 3 s: $(tail -n 1 warm.log)"
