#!/usr/bin/env bash
# X173, internal/origin/doc.go: time in which the origins are off does not count toward an ephemeral host's silence, here 30 s.
# A host with a disk is down for a reboot, for about 5 s of the origin's running time. In between the origin is paused for 35 s.
# The host is forgotten, and gc frees its disk's image.
# Cause: Catalog.Tick and Catalog.clock (internal/origin/catalog) add all the time since the last entry, paused or not.
# CONTROL=1 leaves out the pause.
. "${LIB:?}/preamble.bash"
flags=(--ephemeral --ephemeral-silence 30s --read-patience 5s --background-rate 100kB)
farm $A; origin A; SIZE=16M pub rc1; node 1 "${flags[@]}"; uri=$("$SB" attach rc1 --vm vm 2>said) && sb rm rc1 || broken "attach or rm"
wait_for reported vm; stop 1; sleep 2
[ "$CONTROL" = 1 ] || { kill -STOP "${PID[A]}"; sleep 35; kill -CONT "${PID[A]}"; }
sleep 2; sb gc || broken gc; mv said answer; node 1 "${flags[@]}"
same "$uri" rc1.raw &>said || wrong "the disk is lost, since gc said: $(cat answer)"
right "the disk is whole"
