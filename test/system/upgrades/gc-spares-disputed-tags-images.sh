#!/bin/bash
# X194: Promises C12 and O18: gc keeps tagged images and each tag's last three, and the upgrade's steps are safe.
# Under 0.4.0 a tag is moved on each origin while the other hangs, so it is disputed, and gc spares both of its images. `images --check`
# passes in steps 2 and 6, and no log line says that the upgrade has deleted the tag. The next `gc --keep-last` removes both for good.
# Cause: the upgrade (internal/origin/catalog/upgrade.go) ends the tag with a deletion, and Tag.earlier (tag.go) spares nothing for a
# deleted tag. CONTROL=1 makes the same moves with both origins up.
set -u
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
if [ -z "${W_INSIDE:-}" ]; then
  W_INSIDE=$(mktemp -d) || exit 2; export W_INSIDE; trap 'rm -rf "$W_INSIDE"' EXIT
  # SWARMBOOT_OLD may name a build of bd3661c.
  if [ -x "${SWARMBOOT_OLD:-}" ]; then cp "$SWARMBOOT_OLD" "$W_INSIDE/old"; else mkdir "$W_INSIDE/src"
    git archive bd3661c | tar x -C "$W_INSIDE/src" && (cd "$W_INSIDE/src" && go build -trimpath -o ../old ./cmd/swarmboot) || exit 2; fi
  unshare --net --mount bash "$0" "$SB"; exit
fi
ip link set lo up && mount -t tmpfs none /dev/shm && cd "$W_INSIDE" || exit 2
W=$PWD BIN=$SB; declare -A PID
trap '{ kill -9 $(jobs -pr); wait; } 2>/dev/null' EXIT
A=127.0.0.1:7400 B=127.0.0.1:7401 C=127.0.0.1:7402 V=127.0.0.1:7403
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_KEEP_AWAKE=false XDG_CACHE_HOME=$W/cache; : >sb.toml
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >last.log 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
list() { local l; l=$(printf '"%s",' "$@"); echo "[${l%,}]"; }
member() { "$BIN" "$1" --listen "${!2}" --store "s$2" "${@:3}" 2>>"$2.log" & PID[$2]=$!; await 10 listens "${!2}" || broken "$1 $2"; }
node() { "$BIN" node --listen "127.0.0.1:$((7410 + $1))" --data "n$1" --memory 256MiB "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 10 "$BIN" vms --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; done; for p; do wait "${PID[$p]}" 2>/dev/null; done; }
pub() { [ -e "$1.raw" ] || head -c 2M /dev/urandom >"$1.raw"; await 15 "$BIN" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1"; }

BIN=$W/old; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
printf 'origins = %s\nto = %s\n[origin]\npeers = %s\n' "$(list $A $B)"{,,} >sb.toml
member origin A; member origin B; pub build-1 --tag stable; for n in 2 3 4 5; do pub build-$n; done
signal() { [ "$CONTROL" = 1 ] || kill "-$1" "${PID[$2]}"; }
move() { await 15 "$BIN" tag "$1" stable --min-origins 1 || broken "tag $1"; }
signal STOP B; sleep 1; move build-2
signal STOP A; signal CONT B; sleep 2; move build-3
signal CONT A; await 30 "$BIN" images --check || broken "step 2"
"$BIN" gc --keep-last 2 --dry-run >last.log 2>&1 && ! grep -q 'remove build-3' last.log || broken "gc before the upgrade"

BIN=$SB; stop A; member origin A; stop B; member origin B
await 20 "$SB" images --check || broken "step 6"
"$SB" gc --keep-last 2 >gc.log 2>&1 || broken gc
! grep -q 'removed build-[23]' gc.log || wrong "the tag was last moved to build-2 and build-3, and gc says: $(grep ^removed gc.log | xargs)"
right "gc has spared the tag's images"
