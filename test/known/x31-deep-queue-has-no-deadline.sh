#!/bin/bash
# B5, R3. A guest has twice the link that the sizing rule asks for, but keeps 128 reads of 256 KiB in flight. They take over 2 s, since the link
# needs longer than that for their bytes. In the control it keeps 16.
# Runs alone.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" <<'PY'
import atexit, json, os, random, shutil, signal, socket, struct, subprocess as sp, sys, tempfile, threading, time
SB, CONTROL = os.path.realpath(sys.argv[1]), os.environ.get("CONTROL") == "1"
W = tempfile.mkdtemp(prefix="sbr.", dir=os.environ.get("TMPDIR", "/var/tmp")); os.chdir(W); procs, mounts = [], []
@atexit.register
def cleanup():
    for p in procs: p.kill()
    for p in procs: p.wait()
    os.chdir("/")
    for m in mounts: sp.run(["umount", "-l", m])
    shutil.rmtree(W, ignore_errors=True)
ending = threading.RLock()
def finish(code, text): ending.acquire(); print(text, flush=True); cleanup(); os._exit(code)
def broken(*e): ending.acquire(); __import__("traceback").print_exception(*e); finish(2, "set-up failed")
sys.excepthook = broken; threading.excepthook = lambda a: broken(*a[:3])
for s in signal.SIGTERM, signal.SIGINT: signal.signal(s, lambda *_: finish(2, "interrupted"))
os.environ.update(SWARMBOOT_KEY=W + "/k", SWARMBOOT_MONITOR="off")
def sh(line): sp.run(line, shell=True, check=True)
def sb(*a, check=True):
    r = sp.run([SB, *map(str, a)], capture_output=True, text=True, timeout=90)
    if check and r.returncode: raise RuntimeError(f"{a}: {r.stderr}")
    return r
def daemon(log, *a, prefix=()):
    procs.append(sp.Popen([*prefix, SB, *map(str, a)], stderr=open(log + ".log", "a"))); return procs[-1]
def until(test, seconds=30):
    end = time.time() + seconds
    while not test():
        if time.time() > end: raise RuntimeError("gave up waiting")
        time.sleep(.1)
def status(data): return json.loads(sb("status", "--json", "--data", data, check=False).stdout or "{}")
def take(s, n):
    b = bytearray()
    while len(b) < n:
        more = s.recv(n - len(b))
        if not more: raise EOFError
        b += more
    return bytes(b)
class Disk:  # a minimal NBD client
    def __init__(d, image, vm, data):
        d.s = socket.socket(socket.AF_UNIX); d.s.connect(json.loads(sb("attach", image, "--vm", vm, "--data", data, "--json").stdout)["socket"])
        take(d.s, 18); d.s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0)); take(d.s, 10)
    def ask(d, cmd, at, n, data=b""): d.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, cmd, at, at, n) + data)
    def reply(d, n=0):
        _, err, at = struct.unpack(">IIQ", take(d.s, 16)); return err, at, b"" if err else take(d.s, n)
    def read(d, at, n): d.ask(0, at, n); err, _, data = d.reply(n); return err, data
    def write(d, at, data): d.ask(1, at, len(data), data); return d.reply()[0]
sb("keygen", "--out", "k")
sh("ip link set lo up")
N = 256 << 10
def node(i, *a, rack="r", cache="1GiB", memory="128MiB"):
    return daemon(f"n{i}", "node", "--listen", f"127.0.0.1:{23200 + i}", "--data", f"n{i}", "--rack", rack, "--memory", memory, "--cache-size", cache, "--no-keep-awake", *a)
def origin(i=0):
    p = daemon(f"o{i}", "origin", "--listen", O.split(",")[i], "--store", f"s{i}", "--peers", O); return p
def image(name, mb): sh(f"head -c {mb}M /dev/urandom >{name}.raw"); sb("publish", name + ".raw", "--format", "raw", "--name", name, "--to", O)
def boot(name, data, places, vm="vm", n=4096):  # returns how many reads failed
    d, bad, want = Disk(name, vm, data), 0, open(name + ".raw", "rb")
    for k in range(0, len(places), 64):
        for at in places[k:k + 64]: d.ask(0, at, n)
        for _ in places[k:k + 64]: err, at, got = d.reply(n); bad += got != os.pread(want.fileno(), n, at)
    d.s.close(); sb("detach", vm, "--data", data); return bad
def cached(i): return status(f"n{i}").get("cache", {}).get("bytes", 0) >> 20

MB, SECONDS, DEPTH = 256, 6, 16 if CONTROL else 128
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23130"
source = origin(); until(lambda: sb("images", check=False).returncode == 0); image("rc1", MB); want = open("rc1.raw", "rb")
hosts = [node(0)]; until(lambda: status("n0").get("members") == 1); disks = [Disk("rc1", "vm", "n0")]
sh("ip link set lo mtu 1500; tc qdisc replace dev lo root tbf rate 80mbit burst 64k latency 20ms")
took, waits, end = [], [], time.time() + SECONDS
def run_delay(p):  # the kernel's count of the time that a process's threads have waited for a processor
    return sum(int(open(f"/proc/{p.pid}/task/{t}/schedstat").read().split()[1]) for t in os.listdir(f"/proc/{p.pid}/task")) / 1e9
def guest(d, host, places):
    asked = {}
    while asked or places and time.time() < end:
        while len(asked) < DEPTH and places and time.time() < end: at = places.pop(); asked[at] = time.time(), run_delay(host); d.ask(0, at, N)
        err, at, data = d.reply(N); start, delay = asked.pop(at); took.append(time.time() - start)
        if took[-1] > 2: waits.append((took[-1] - 2, run_delay(host) - delay))
        if err or data != os.pread(want.fileno(), N, at): finish(1, f"WRONG: the read at {at} failed, or gave other bytes")
places = random.Random(0).sample(range(0, MB << 20, N), (MB << 20) // N)
guests = [threading.Thread(target=guest, args=(d, hosts[i], places[i::len(disks)])) for i, d in enumerate(disks)]
for t in guests: t.start()
for t in guests: t.join()
text = f"{len(waits)} of {len(took)} reads took over 2 s, and the worst {max(took):.2f} s; the host's wait for a processor explains {sum(w >= over for over, w in waits)}"
finish(1, "WRONG: " + text) if waits else finish(0, text)
PY
