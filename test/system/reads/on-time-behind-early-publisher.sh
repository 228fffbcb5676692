#!/usr/bin/env bash
# X145: during an early upload, a read of a piece that only the publisher has is as late as the publisher. A pause stands for its full link here.
# CONTROL=1 does not pause it.
# Open bug.
# Shows only sometimes.
. "${LIB:?}/preamble.bash"
ip link set lo mtu 1500 || broken network
farm "$A"; origin A; node 1; head -c 64M /dev/urandom >rc1.raw
tc qdisc add dev lo root tbf rate 20mbit burst 64kb latency 20ms || broken tc # so that the upload lasts
"$SB" publish rc1.raw --format raw --name rc1 --early >publish.log 2>&1 & publisher=$!
uri=$("$SB" attach rc1 --vm v --wait 1m --data n1 2>attach.log) || broken attach
[ "$CONTROL" = 1 ] || { kill -STOP $publisher; (sleep 4; kill -CONT $publisher) & }
tc qdisc del dev lo root
timeout 2 qemu-io -r -f raw "$uri" -c 'read 60M 256k' -c 'read 30M 256k' >io.log || wrong "a read took over 2 s"
right "the reads were on time"
