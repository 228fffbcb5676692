#!/bin/bash
# N1621: Promise O18: in the seven steps from 0.4.0, new guests can start throughout. The origins are at two sites, 160 ms apart, where both
# releases work. Between steps 4 and 5, every job that names a tag exits 75 on every upgraded host, although all daemons are up.
# Cause: Origin.askBeforeFounding (internal/origin/resolve.go) makes two calls in turn to the old origin, the first always refused,
# and gives both together the 300 ms of nameTimeout.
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

# The second origin's address leads to it through a relay, which delays each direction by 80 ms.
cat >relay.py <<'PY'
import asyncio, sys
async def carry(source, sink):
    loop = asyncio.get_running_loop()
    try:
        while data := await source.read(1 << 20): loop.call_later(float(sys.argv[1]), sink.write, data)
    except OSError: pass
    loop.call_later(float(sys.argv[1]), sink.close)
async def serve(reader, writer):
    try: far_reader, far_writer = await asyncio.open_connection('127.0.0.1', 7402)
    except OSError: return writer.close()
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
async def main(): await (await asyncio.start_server(serve, '127.0.0.1', 7401)).serve_forever()
asyncio.run(main())
PY
python3 relay.py "$([ "$CONTROL" = 1 ] && echo .001 || echo .08)" 2>/dev/null & await 5 listens $B || broken relay

BIN=$W/old; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
printf 'origins = %s\nto = %s\n[origin]\npeers = %s\n' "$(list $A $B)"{,,} >sb.toml
member origin A; member origin C; node 1; pub rc1 --tag latest
job() { timeout 20 "$BIN" run latest --data n1 -- true 2>said; }
job && await 20 "$BIN" images --check || broken "the farm does not work before the upgrade: $(cat said)"

BIN=$SB; stop A; member origin A; stop 1; node 1; sleep 2
job || job; code=$?; cp said during

stop C; member origin C
await 30 "$SB" images --check && job || broken "the farm does not work after the upgrade: $(cat said)"
[ $code = 0 ] || wrong "between steps 4 and 5, run latest exited $code, twice: $(head -n 1 during)"
right "jobs started throughout"
