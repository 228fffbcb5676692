#!/usr/bin/env bash
# X125, promise 6: if the publisher dies after the image is bootable, the origins make it safe and move its tags.
# Under --warm the image becomes safe, and the tag stays on the old release for ever. The promise admits it.
# Cause: releaseFlags.toOrigins (internal/cli/release.go) tells the origins of the tags only after the warming.
# CONTROL=1 leaves out --warm.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag latest; node 1 --background-rate 2MB; head -c 16M /dev/urandom >rc2.raw
warm=--warm; [ "$CONTROL" = 1 ] && warm=
"$SB" publish rc2.raw --force-raw --name rc2 --tag latest $warm >publish.log 2>&1 & PID[P]=$!
await 20 grep -q '^bootable' publish.log || broken "rc2 is not bootable"; SIG=KILL stop P
safe() { "$SB" images | grep -q 'rc2.*safe'; }; await 20 safe || broken "rc2 is not safe"
timeout 50 "$SB" warm rc2 --farm --wait >said 2>&1 || broken warm
await 20 gives latest rc2 || wrong "rc2 has been safe and warm for 20 s, and its tag has not moved"
right "the origins moved the tag"
