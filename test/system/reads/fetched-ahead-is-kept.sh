#!/usr/bin/env bash
# N850: Promise 4, R4, R10 (a guest with over 16 reads in flight delays only itself). N541's set-up, with a cache that takes no writes.
# The host has as many disks as its memory holds, and a modest guest's 16 reads of 256 KiB must be in time.
# CONTROL=1 leaves the cache writable; BUSY=0 leaves the neighbours idle.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
DISKS, ONE_WAY = int(os.environ.get("DISKS", 15)), os.environ.get("ONE_WAY", "60")
lone_origin(); image("a", 256); image("b", 4); image("c", 1000)
delayed(ONE_WAY)
sh("mkdir -p n0/cache; mount -t tmpfs -o size=1200M tmpfs n0/cache")
if not CONTROL: sh("mount -o remount,ro n0/cache")
node(0, "--origins", "127.0.0.1:23191", cache="1GiB", memory=os.environ.get("MEMORY", "192MiB")); until(lambda: status("n0"))
BUSY, DEPTH, SIZE = (int(os.environ.get(k, v)) for k, v in (("BUSY", 4), ("DEPTH", 64), ("SIZE", 4096))); others = [None] * DISKS
def connect(i): others[i] = Disk("c" if 8 <= i < 8 + BUSY else "b", f"v{i}", "n0")
for k in range(0, DISKS, 8):
    some = [threading.Thread(target=connect, args=(i,)) for i in range(k, min(k + 8, DISKS))]; [t.start() for t in some]; [t.join() for t in some]
d = Disk("a", "modest", "n0"); d.read(0, 4096)
for other in others[:int(os.environ.get("STALLED", 8))]:
    other.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, 2 * N) * 64); time.sleep(.1)
def busy(g):
    while True:
        for _ in range(DEPTH): g.ask(0, random.randrange(0, 1000 << 20, SIZE), SIZE)
        for _ in range(DEPTH): g.reply(SIZE)
def quietly(g):
    try: busy(g)
    except (EOFError, OSError): pass
for g in others[8:8 + BUSY]: threading.Thread(target=quietly, args=(g,), daemon=True).start()
time.sleep(2); took = []
for _ in range(3):
    start = time.time()
    for at in random.sample(range(0, 256 << 20, N), 16): d.ask(0, at, N)
    for _ in range(16): assert d.reply(N)[0] == 0
    took.append(round(time.time() - start, 2))
text = f"16 reads of 256 KiB took {took} s"
wrong(text) if max(took) > 2 else right(text)
PY
