#!/bin/bash
# N1546: Promises G10, C2 and U4: if every copy of a change is lost, the farm refuses tags once a host that heard of it calls.
# A pair has a backup from 0.4.0, moves `latest` from rc1 to rc2, and is upgraded by the steps. An upgraded host boots latest as rc2.
# Before the next change, every member is restored from that backup. Nothing is refused, `farm` says ok, and that same host now gets
# rc1 for `latest`, as confirmed. Cause: State.plant (internal/origin/catalog/found.go) starts the History at 0 whatever the older
# catalogues held, so a receipt has only the farm's ID, and State.lacks (history.go) finds nothing missing.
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
member origin A; member origin B; node 1; pub rc1 --tag latest
stop A; cp -a sA backup; member origin A
pub rc2 --tag latest; await 15 "$BIN" images --check || broken "images --check"

BIN=$SB; stop A; member origin A; stop 1; node 1; stop B; member origin B
await 20 "$SB" images --check || broken "the upgrade"
[ "$CONTROL" != 1 ] || pub other # any change after the upgrade gives the host a receipt that counts
latest() { timeout 30 "$SB" run latest --confirmed --json --data n1 -- true 2>said | jq -r .disk.image; }
[ "$(latest)" = rc2 ] || broken "latest is not rc2 after the upgrade"
sleep 3

stop A B; rm -r sA sB; cp -a backup sA; member origin A; member origin B
checked_in() { [ "$("$SB" status --json --data n1 | jq '.origins | if type == "array" then length else . end')" = 2 ]; }
await 20 checked_in || broken "the host has not checked in"; sleep 3
[ "$(latest)" != rc1 ] || wrong "the host that booted latest as rc2 now gets rc1, confirmed and with no warning: $(cat said)"
right "the old image was not given: $(head -c 200 said)"
