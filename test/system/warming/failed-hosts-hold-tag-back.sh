#!/bin/bash
# X125, help publish: --warm returns "when every rack holds the image", and holds --tag back until then, since a tag starts jobs.
# The only host cannot hold the image, and its warming fails. The tag moves all the same. docs/tuning.md admits it.
# Cause: releaseFlags.toOrigins (internal/cli/release.go) binds the tags without judging the warming.
# CONTROL=1 gives the host room.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

cache=16MiB; [ "$CONTROL" = 1 ] && cache=1GiB
farm $A; origin A; pub rc1 --tag latest; node 1 --cache-size $cache; head -c 64M /dev/urandom >rc2.raw
timeout 80 "$SB" publish rc2.raw --force-raw --name rc2 --tag latest --warm --json >result 2>publish.log; code=$?
gives latest rc1 && [ $code != 0 ] && right "it exited $code, and the tag stays"
gives latest rc2 || broken export
jq -e '.warming.warm == 1' result >/dev/null && right "the host is warm, and the tag has moved"
wrong "publish exited $code, and moved the tag although no host is warm: $(jq -c .warming result)"
