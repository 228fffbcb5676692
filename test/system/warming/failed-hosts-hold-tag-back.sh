#!/usr/bin/env bash
# X125, help publish: --warm returns "when every rack holds the image", and holds --tag back until then, since a tag starts jobs.
# The only host cannot hold the image, and its warming fails. The tag moves all the same. docs/tuning.md admits it.
# Cause: releaseFlags.toOrigins (internal/cli/release.go) binds the tags without judging the warming.
# CONTROL=1 gives the host room.
. "${LIB:?}/preamble.bash"
cache=16MiB; [ "$CONTROL" = 1 ] && cache=1GiB
farm $A; origin A; pub rc1 --tag latest; node 1 --cache-size $cache; head -c 64M /dev/urandom >rc2.raw
timeout 80 "$SB" publish rc2.raw --force-raw --name rc2 --tag latest --warm --json >result 2>publish.log; code=$?
gives latest rc1 && [ $code != 0 ] && right "it exited $code, and the tag stays"
gives latest rc2 || broken export
jq -e '.warming.warm == 1' result >/dev/null && right "the host is warm, and the tag has moved"
wrong "publish exited $code, and moved the tag although no host is warm: $(jq -c .warming result)"
