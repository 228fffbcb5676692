#!/usr/bin/env bash
# X101, promise 6: neither rm nor gc takes data that a disk needs. An ephemeral host with a live disk is cut off for longer
# than its silence, here 5 s in place of 15 minutes. gc frees the removed image, and the disk fails when the network is back.
# Cause: State.lapse (internal/origin/catalog/departure.go) drops the host's claims, and State.graceLeft gives no grace for that.
# CONTROL=1 does not cut it off.
. "${LIB:?}/preamble.bash"
# The firewall knows a daemon that was started with AS=$MARKED by its group.

farm $A; origin A; SIZE=16M pub rc1; AS=$MARKED node 1 --ephemeral --ephemeral-silence 5s --read-patience 10s --background-rate 100kB
uri=$("$SB" attach rc1 --vm vm 2>said) && io "$uri" 'write -P 7 0 64k' && io rc1.raw 'write -P 7 0 64k' || broken "a written disk"; wait_for reported vm
[ "$CONTROL" = 1 ] || cut_off 7405
sleep 20; sb rm rc1 || broken rm; sb gc; mv said answer; heal; await 30 sb status; sleep 3
same "$uri" rc1.raw &>said || wrong "the live disk fails ($(head -n 1 said)), since gc said: $(cat answer)"
right "the disk is whole"
