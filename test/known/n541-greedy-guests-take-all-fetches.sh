#!/bin/bash
# Shows only sometimes.
# Promise 4, R4 (a guest with over 16 reads in flight delays only itself). N424's set-up, plus four guests that keep 64 cold reads of 4 KiB in flight.
# The modest guest's 16 reads of 256 KiB take 3 to 8 s, with processors idle; 352526e takes 2 to 3. With MEMORY=4GiB they take 1.5 s, and without the four 0.4.
# Cause: TryReserveRead (internal/disk/device/fetch.go) takes Budget.ahead first come, first served, at 256 KiB for a read of any size. Two disks can hold
# all 8 MiB. Any other guest then reads in parts, one round trip each, and each part queues behind the others' fetches.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the four idle.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"; DISKS, ONE_WAY = int(os.environ.get("DISKS", 64)), os.environ.get("ONE_WAY", "60")
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 256); image("b", 4); image("c", 256)
open("proxy.py","w").write("""
import asyncio,sys,time
async def pump(r,w):
    q=asyncio.Queue()
    async def out():
        while True:
            t,b=await q.get(); await asyncio.sleep(t-time.time())
            if not b: w.close(); return
            w.write(b)
    task=asyncio.create_task(out())
    while True:
        b=await r.read(1<<20); q.put_nowait((time.time()+int(sys.argv[1])/1000,b))
        if not b: return await task
async def conn(r,w):
    r2,w2=await asyncio.open_connection("127.0.0.1",23190,limit=1<<20); await asyncio.gather(pump(r,w2),pump(r2,w))
async def main(): await (await asyncio.start_server(conn,"127.0.0.1",23191)).serve_forever()
asyncio.run(main())
""")
procs.append(sp.Popen([sys.executable, "proxy.py", ONE_WAY])); time.sleep(.5)
node(0, "--origins", "127.0.0.1:23191", cache="32MiB", memory=os.environ.get("MEMORY", "128MiB")); until(lambda: status("n0"))
BUSY, DEPTH, SIZE = (int(os.environ.get(k, v)) for k, v in (("BUSY", 4), ("DEPTH", 64), ("SIZE", 4096))); others = [None] * DISKS
def connect(i): others[i] = Disk("c" if 8 <= i < 8 + BUSY else "b", f"v{i}", "n0")
for k in range(0, DISKS, 8):
    some = [threading.Thread(target=connect, args=(i,)) for i in range(k, min(k + 8, DISKS))]; [t.start() for t in some]; [t.join() for t in some]
d = Disk("a", "modest", "n0"); d.read(0, 4096)
for other in others[:int(os.environ.get("STALLED", 8))]:
    other.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, 2 * N) * 64); time.sleep(.1)
def busy(g):
    while True:
        for _ in range(DEPTH): g.ask(0, random.randrange(0, 256 << 20, SIZE), SIZE)
        for _ in range(DEPTH): g.reply(SIZE)
def quietly(g):
    try: busy(g)
    except (EOFError, OSError): pass
for g in [] if CONTROL else others[8:8 + BUSY]: threading.Thread(target=quietly, args=(g,), daemon=True).start()
time.sleep(2); took = []
for _ in range(3):
    start = time.time()
    for at in random.sample(range(0, 256 << 20, N), 16): d.ask(0, at, N)
    for _ in range(16): assert d.reply(N)[0] == 0
    took.append(round(time.time() - start, 2))
text = f"16 reads of 256 KiB took {took} s"
finish(1, "WRONG: " + text) if max(took) > 2 else finish(0, text)
PY
