#!/bin/bash
# X120, promise 7: a publish moves its tags, except those that untag has moved since the image was bootable.
# While `publish --tag latest` is between its stages, `untag latest` says "not found". The tag then appears.
# Cause: State.tag (internal/origin/catalog/tag.go) refuses a tag with no moves, and does not look at the promised ones.
# CONTROL=1 has the tag exist before.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1; [ "$CONTROL" = 1 ] && sb tag rc1 latest
head -c 16M /dev/urandom >rc2.raw; tc qdisc add dev lo root tbf rate 16mbit burst 128k latency 50ms || broken tc
"$SB" publish rc2.raw --force-raw --name rc2 --tag latest --early >publish.log 2>&1 & publisher=$!
await 20 grep -q '^bootable' publish.log || broken "rc2 is not bootable"
sb untag latest; code=$?; mv said answer; kill -0 $publisher || broken "the publish ended too soon"
tc qdisc del dev lo root; wait $publisher || broken publish
gives latest rc2 || right "the tag does not appear"
[ $code != 0 ] && ! grep -q 'not found' answer && right "untag refused: $(cat answer)"
wrong "untag exited $code with '$(cat answer)', and latest then came to point at rc2"
