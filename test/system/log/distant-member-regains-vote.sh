#!/usr/bin/env bash
# N1616: G4, G8: a returning member catches up by itself, and with a witness all but gc works while one origin is down.
# The witness is 400 ms away (300 ms also does it), and restarts while jobs start and end. It gets a seat but never its vote, though `farm` shows no trouble
# and `images --check` passes. When an origin stops 40 s later, a rollback exits 75, and goes on doing so.
# Cause: nextSeatChange (origin/raftlog/member/lead.go) promotes only a learner that has saved the leader's very latest applied entry, and each origin logs
# its hosts' news every 250 ms. CONTROL=1 runs no jobs.
. "${LIB:?}/preamble.bash"
A=127.0.0.1:7400 B=127.0.0.2:7400 V=127.0.0.3:7400 C=127.0.0.4:7400
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B,$V
cat >delay.py <<'PY'
import asyncio, sys, time
async def pump(r, w):
    q = asyncio.Queue()
    async def out():
        while True:
            t, b = await q.get(); await asyncio.sleep(t - time.time())
            if not b: return w.close()
            w.write(b)
    task, b = asyncio.create_task(out()), True
    while b:
        try: b = await r.read(1 << 20)
        except OSError: b = b''
        q.put_nowait((time.time() + int(sys.argv[1]) / 2000, b))
    await task
async def conn(r, w):
    try: r2, w2 = await asyncio.open_connection(w.get_extra_info('sockname')[0], 7400)
    except OSError: return w.close()
    await asyncio.gather(pump(r, w2), pump(r2, w))
async def main(): await (await asyncio.start_server(conn, '0.0.0.0', 7500)).serve_forever()
asyncio.run(main())
PY
/usr/bin/python3 delay.py 400 2>/dev/null & await 5 listens 127.0.0.1:7500
nft 'table ip far { chain out { type nat hook output priority 0; meta skgid 1001-1002 ip daddr 127.0.0.3 tcp dport 7400 dnat to :7500; meta skgid 1003 ip daddr != 127.0.0.3 tcp dport 7400 dnat to :7500; }; }' || broken nft
in_group() { AS="setpriv --regid $1 --clear-groups" "${@:2}"; } # by which the firewall knows a member
in_group 1001 origin A; in_group 1002 origin B; in_group 1003 witness; pub rc1; pub rc2 --tag latest; node 1; node 2
stop V; sleep 8
[ "$CONTROL" = 1 ] || for n in 1 2; do while [ ! -e enough ]; do "$SB" run rc$n --data n$n -- sleep .05; sleep .03; done >/dev/null 2>&1 & done
sleep 1; in_group 1003 witness; sleep 40
await 10 sb images --check || { touch enough; sleep 1; right "the check says to touch no origin: $(tail -n 1 said)"; }
stop B; touch enough
await 15 sb tag rc1 latest || wrong "the witness has been up for 40 s, one origin is down, and: $(cat said)"
right "the tag moves"
