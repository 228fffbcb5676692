#!/usr/bin/env bash
# N2231, promise 2: a node that is paused in a read of its cache takes the disk for hung, and refuses pieces that it has advertised.
# The cache lies in memory here, so no read of it is slow. CONTROL=1 pauses nothing.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
mkdir fs && mount -t tmpfs cache fs && mkdir fs/n1 && ln -s fs/n1 n1 || broken tmpfs
farm "$A"; origin A; SIZE=300M pub rc1; node 1 --cache-size 2GiB
uri=$("$SB" attach rc1 --vm v --data n1 --read-only) && nbdcopy "$uri" null: || broken "the first read"
reading() { while nbdcopy "$uri" null:; do :; done; }; reading 2>/dev/null &
slow() { "$SB" status --data n1 --json | jq -e .cache.slow_reads; }
before=$(slow) || broken status; blamed=0
for _ in {1..40}; do
  [ "$CONTROL" = 1 ] || kill -STOP "${PID[1]}"; sleep .5; kill -CONT "${PID[1]}"; sleep .15
  now=$(slow); blamed=$((blamed + (now > before))) before=$now
done
[ $blamed -le 3 ] || wrong "the node blamed its disk for $blamed of 40 pauses" # the machine itself may stall a thread now and then
right "the node blamed its disk for $blamed of 40 pauses"
