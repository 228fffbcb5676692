#!/usr/bin/env bash
# N1621: new guests can start throughout a rolling upgrade from the last release, also if the origins are at two sites, 160 ms apart.
# A job names a tag while only the near origin and the host are upgraded. CONTROL=1 puts the origins 2 ms apart.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms
release 7247799c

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

BIN=$OLD; rm k; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
farm $A $B
origin A; origin C; node 1; pub rc1 --tag latest
job() { timeout 20 "$BIN" run latest --data n1 -- true 2>said; }
job && await 20 "$BIN" images --check || broken "the farm does not work before the upgrade: $(cat said)"

BIN=$SB; stop A; origin A; stop 1; node 1; sleep 2
job || job; code=$?; cp said during

stop C; origin C
await 30 "$SB" images --check && job || broken "the farm does not work after the upgrade: $(cat said)"
[ $code = 0 ] || wrong "beside the old origin, run latest exited $code, twice: $(head -n 1 during)"
right "jobs started throughout"
