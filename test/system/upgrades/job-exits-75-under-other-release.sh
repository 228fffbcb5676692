#!/bin/bash
# N1650: Promises O2 and L10: a command exits 75 if a daemon is "of another release", and the runbook retries a job elsewhere only on 75.
# A host that is upgraded before the origins (or a fresh one with the new package) has `run` exit 1 without starting its command,
# which is what a failed test gives. It does so even for a name that it has cached, and would boot if the origins were simply down.
# `images` and `publish` exit 1 too. Cause: the mismatch is an originapi.ErrRefused (Origin.guard, internal/origin/routes.go), which
# no caller marks as worth retrying, so resolver.ask (internal/node/resolver.go) neither falls back nor gives 75.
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

BIN=$W/old; [ "$CONTROL" = 1 ] && BIN=$SB
"$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
printf 'origins = %s\nto = %s\n[origin]\npeers = %s\n' "$(list $A $B)"{,,} >sb.toml
member origin A; member origin B; node 1; pub rc1 --tag latest
"$BIN" run rc1 --data n1 -- true 2>last.log || broken "a job before the upgrade"

stop 1; BIN=$SB; node 1
for word in rc1 latest; do
  timeout 40 "$SB" run $word --data n1 -- true 2>said; code=$?
  [ $code = 0 ] || [ $code = 75 ] || wrong "run $word -- true exited $code, and not 0 or 75: $(head -n 1 said)"
done
timeout 20 "$SB" images >/dev/null 2>said; code=$?
[ $code = 0 ] || [ $code = 75 ] || wrong "images exited $code, and not 0 or 75: $(head -n 1 said)"
right "the jobs ran, or exited 75"
