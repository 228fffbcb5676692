#!/usr/bin/env bash
# N1783, promise 6: under --warm the origins move tags once the hosts are warm. A publish finds no host up. Later one starts, and
# `warm --farm --wait` exits 0. The tag stays for up to 10 minutes, and for ever if that command is repeated sooner.
# Cause: Origin.finishWarming counts its growing pause from anybody's last order. CONTROL=1 warms only once, and waits.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag latest; head -c 4M /dev/urandom >rc2.raw
"$SB" publish rc2.raw --force-raw --name rc2 --tag latest --warm >publish.log 2>&1 && broken "the publish succeeded"
tried_twice() { [ "$(grep -c 'failed to warm' A.log)" -ge 2 ]; }; await 40 tried_twice || broken "the origin has not tried"
moved() { "$SB" tags latest | grep -q rc2; }
node 1
for round in 1 2 3; do
  [ "$CONTROL$round" -gt 11 ] || "$SB" warm rc2 --farm --wait >warm.log 2>&1 || broken warm
  await 10 moved && right "the tag has moved"
done
wrong "the host has been warm for 30 s, and the tag has not moved"
