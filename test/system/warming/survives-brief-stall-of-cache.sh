#!/bin/bash
# N1707: R10, R14: a slow cache disk costs only time, and the code gives it 10 s. The cache disks of idle hosts stall for 3 s as a warming begins.
# `warm --farm --wait` exits 1 with "the disk does not answer", and `publish --warm` would move its tag with those hosts cold.
# Cause: Cache.Fault (internal/swarm/cache/kept.go) times the stall from the last call of an earlier warming, if nothing was written since.
# That holds by chance after a plain warming (1 of 32 hosts). Here that warming is slow and called off, so it holds for most.
# CONTROL=1 leaves the earlier warming out. Needs a loop device.
# Usage: $0 PATH_TO_SWARMBOOT, as root.
. "$(dirname "$0")/../lib/start-reads.bash"
truncate -s 600M dev && mkfs.ext4 -q dev && mkdir fs && mount -o loop dev fs || broken mount
origin; pub first 4M; pub second 8K; stop origin; origin # so that hosts do not fetch the uploads
for i in $(seq 6); do mkdir n$i fs/$i; ln -s "$W/fs/$i" n$i/cache; node $i --background-rate 20kB/s; done
for i in $(seq 6); do await "$SB" status --data n$i; done
[ "$CONTROL" = 1 ] || { await "$SB" warm first --farm; sleep 4; await "$SB" rm first; }
sleep 14; fsfreeze -f fs || broken freeze
"$SB" warm second --farm --wait 2>warm.log & warm=$!
sleep 3; fsfreeze -u fs
wait $warm && right "the warming waited for the disks"
grep -q 'does not answer' warm.log || broken warm
wrong "after a stall of 3 s: $(tail -n 1 warm.log)"
