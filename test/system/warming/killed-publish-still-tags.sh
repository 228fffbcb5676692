#!/bin/bash
# X125, promise 6: if the publisher dies after the image is bootable, the origins make it safe and move its tags.
# Under --warm the image becomes safe, and the tag stays on the old release for ever. The promise admits it.
# Cause: releaseFlags.toOrigins (internal/cli/release.go) tells the origins of the tags only after the warming.
# CONTROL=1 leaves out --warm.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1 --tag latest; node 1 --background-rate 2MB; head -c 16M /dev/urandom >rc2.raw
warm=--warm; [ "$CONTROL" = 1 ] && warm=
"$SB" publish rc2.raw --force-raw --name rc2 --tag latest $warm >publish.log 2>&1 & PID[P]=$!
await 20 grep -q '^bootable' publish.log || broken "rc2 is not bootable"; SIG=KILL stop P
safe() { "$SB" images | grep -q 'rc2.*safe'; }; await 20 safe || broken "rc2 is not safe"
timeout 50 "$SB" warm rc2 --farm --wait >said 2>&1 || broken warm
await 20 gives latest rc2 || wrong "rc2 has been safe and warm for 20 s, and its tag has not moved"
right "the origins moved the tag"
