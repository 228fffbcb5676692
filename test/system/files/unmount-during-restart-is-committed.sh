#!/usr/bin/env bash
# N2961: commit refused a sound disk whose file was closed and unmounted before its server had reconnected to a restarted node.
# Cause: the server ended with its file, so the node took it for a guest that never came back.
# CONTROL=1 unmounts once the server has come back and hung up.
. "${LIB:?}/preamble.bash"
name_origins $A; origin A; pub base; node 1
"$SB" attach base --vm v --file disk.raw >/dev/null && exec 7<>disk.raw && echo first >&7 && sync disk.raw || broken attach
server=$(pgrep -f "serve-files.*--data=$W/") || broken "the file's server"
stop 1; exec 7>&-
[ "$CONTROL" = 1 ] || { wait_for umount --no-canonicalize "$W/disk.raw"; await 10 ended "$server"; } # a fixed server may stay
node 1; wait_for disk v '.clients == 0'
[ "$CONTROL" = 0 ] || umount --no-canonicalize "$W/disk.raw" || broken umount
code=75
while [ $code = 75 ]; do sb commit v --name next; code=$?; done
[ $code = 0 ] && right "the disk is published"
grep -q 'never came back' said || broken "it failed for another reason"
wrong "a sound disk is refused: $(cat said)"
