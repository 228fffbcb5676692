#!/usr/bin/env bash
# N2614: Promise 4: a farm falls quiet within 10 s of its last read. A piece has rotted on both origins, as it does at once in stores that are
# hard links of each other, and one read meets it. The origins must not go on asking each other for it.
# The cause was that an origin queued a repair for every damaged read, also for that of a peer's repair, and
# the repair remembered no failure.
# CONTROL=1 damages nothing.
. "${LIB:?}/preamble.bash"
farm $A $B; head -c 16M /dev/urandom >rc1.raw
SWARMBOOT_CONFIG=/dev/null "$SB" publish rc1.raw --force-raw --name rc1 --store sA >publish.log 2>&1 && cp -al sA sB || broken publish
origin A; origin B; wait_for "$SB" tag rc1 latest
[ "$CONTROL" = 1 ] || dd if=/dev/zero of="$(ls -S sA/packs/* | head -n 1)" bs=4k seek=256 count=1 conv=notrunc,fsync status=none
MEMORY=256MiB node 1 --read-patience 3s --no-keep-awake
uri=$("$SB" attach rc1 --vm vm) || broken attach
same "$uri" rc1.raw 2>/dev/null; SIG=KILL stop 1
sleep 15
packets() { awk '/lo:/ { print $3 }' /proc/net/dev; }
ticks() { for p in "${PID[@]}"; do cat "/proc/$p/stat"; done | awk '{ n += $14 + $15 } END { print n }'; }
before=$(packets) used=$(ticks)
sleep 5
rate=$((($(packets) - before) / 5)) cpu=$((($(ticks) - used) / 5))
[ $rate -lt 400 ] || wrong "15 s after the only host has gone, the origins exchange $rate packets a second, and use $cpu% of a core"
right "the origins exchange $rate packets a second"
