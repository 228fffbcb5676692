#!/bin/bash
# N1522: Promises C12 and O13: `gc --keep-last N` keeps the N newest releases, also of a store that an earlier release wrote.
# Under 0.4.0, builds 2 to 4 are published with --min-origins 1 while one origin hangs, and build 5 while the other does. They meet again,
# and 0.4.0's gc keeps all four, since it cannot order them. After the upgrade, the same `gc --keep-last 2` removes build 5, the newest.
# Cause: olderCatalog.addMeanings (internal/origin/catalog/upgrade.go) drops olderName.Seq, which marked such images, and
# State.replaced (retention.go) then takes their arbitrary numbers for their order.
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
same() { timeout 20 qemu-img compare -q -f raw -F raw "$1" "$2"; }

BIN=$W/old; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
printf 'origins = %s\nto = %s\n[origin]\npeers = %s\n' "$(list $A $B)"{,,} >sb.toml
member origin A; member origin B; pub build-1
signal() { [ "$CONTROL" = 1 ] || kill "-$1" "${PID[$2]}"; }
signal STOP B; sleep 1; for n in 2 3 4; do pub build-$n --min-origins 1; done
signal STOP A; signal CONT B; sleep 2; pub build-5 --min-origins 1
signal CONT A; await 30 "$BIN" images --check || broken "the origins have not met again"
"$BIN" gc --keep-last 2 >last.log 2>&1 && ! grep -q 'removed build-[45]' last.log || broken "gc before the upgrade"

BIN=$SB; stop A; member origin A; stop B; member origin B
await 20 "$SB" images --check || broken "the upgrade"
"$SB" gc --keep-last 2 >gc.log 2>&1
left=$("$SB" images --json 2>last.log | jq -r 'map(select(.removed | not).name) | sort | join(" ")')
[ -n "$left" ] || broken images
[[ $left = *build-4*build-5* ]] || wrong "of build-1 to build-5, gc --keep-last 2 has left: $left"
right "gc has left $left"
