#!/usr/bin/env bash
# X120, promise 7: a publish moves its tags, except those that untag has moved since the image was bootable.
# While `publish --tag latest` is between its stages, `untag latest` says "not found". The tag then appears.
# Cause: State.tag (internal/origin/catalog/tag.go) refuses a tag with no moves, and does not look at the promised ones.
# CONTROL=1 has the tag exist before.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; [ "$CONTROL" = 1 ] && sb tag rc1 latest
head -c 16M /dev/urandom >rc2.raw; tc qdisc add dev lo root tbf rate 16mbit burst 128k latency 50ms || broken tc
"$SB" publish rc2.raw --force-raw --name rc2 --tag latest --early >publish.log 2>&1 & publisher=$!
await 20 grep -q '^bootable' publish.log || broken "rc2 is not bootable"
sb untag latest; code=$?; mv said answer; kill -0 $publisher || broken "the publish ended too soon"
tc qdisc del dev lo root; wait $publisher || broken publish
gives latest rc2 || right "the tag does not appear"
[ $code != 0 ] && ! grep -q 'not found' answer && right "untag refused: $(cat answer)"
wrong "untag exited $code with '$(cat answer)', and latest then came to point at rc2"
