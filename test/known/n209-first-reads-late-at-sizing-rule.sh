#!/bin/bash
# Runs alone.
# Shows only sometimes.
# B5, R3 (P4: every read takes at most 2 s if each guest has 5 MB/s on its host's link). Nothing fails, and the origins' links have no limit.
# Eight hosts in two racks have one guest each, and links of just 5 MB/s each way. Each guest keeps 16 reads of 256 KiB in flight, in an order
# of its own. Some of the first reads take up to 3 s. In the control, the links have no limit.
# Cause: a host relays and reads ahead until it has seen that its guests are short of the link (internal/swarm/sched/full_link.go).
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

sh("ip addr add 10.77.1.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")  # in this script's own namespace
def ip(i): return f"10.77.0.{i + 1}"
def machine(i):
    p = sp.Popen(["unshare", "-n", "sleep", "600"]); procs.append(p)
    until(lambda: os.readlink(f"/proc/{p.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    ns, mac, gw = f"nsenter --net=/proc/{p.pid}/ns/net", f"02:00:00:00:00:{i:02x}", "02:00:00:00:ff:ff"
    sh(f"""set -e; ip link add name p{i} address {gw} type veth peer name eth0 address {mac} netns {p.pid}; ip link set dev p{i} addrgenmode none up
    ip neigh add {ip(i)} lladdr {mac} dev p{i} nud permanent; ip route add {ip(i)} dev p{i} src 10.77.1.1
    {ns} sh -ec 'ip link set lo up; ip link set eth0 addrgenmode none up; ip addr add {ip(i)}/32 dev eth0
    ip neigh add 10.77.1.1 lladdr {gw} dev eth0 nud permanent; ip route add 10.77.0.0/16 via 10.77.1.1 dev eth0 onlink'""")
    return ns.split()

MB, H = 512, 8
O = os.environ["SWARMBOOT_ORIGINS"] = ",".join(ip(i) + ":23130" for i in (0, 1))
for i in 0, 1: daemon(f"o{i}", "origin", "--listen", ip(i) + ":23130", "--store", f"s{i}", "--peers", O, prefix=machine(i))
until(lambda: sb("images", "--check", check=False).returncode == 0); image("rc1", MB); want = open("rc1.raw", "rb")
hosts = range(10, 10 + H); ns = {i: machine(i) for i in hosts}
for i in hosts: daemon(f"n{i}", "node", "--listen", ip(i) + ":23131", "--data", f"n{i}", "--rack", f"r{i % 2}", "--memory", "256MiB", "--cache-size", "256MiB", "--no-keep-awake", prefix=ns[i])
until(lambda: all(status(f"n{i}").get("members") == H for i in hosts))
def limit(i, rate): tbf = f"root tbf rate {rate} burst 64k latency 20ms"; sh(f"tc qdisc replace dev p{i} {tbf}; {' '.join(ns[i])} tc qdisc replace dev eth0 {tbf}")
for i in () if CONTROL else hosts: limit(i, "40mbit")
disks = [Disk("rc1", "vm", f"n{i}") for i in hosts]
took, end, nap = [], time.time() + 15, 0
def guest(seed, d):  # keeps 16 reads of 256 KiB in flight
    fresh, asked = random.Random(seed).sample(range(0, MB << 20, N), (MB << 20) // N), {}
    while asked or fresh and time.time() < end:
        while len(asked) < 16 and fresh and time.time() < end: at = fresh.pop(); asked[at] = time.time(); d.ask(0, at, N)
        err, at, data = d.reply(N); took.append(time.time() - asked.pop(at))
        if err or data != os.pread(want.fileno(), N, at): finish(1, f"WRONG: the read at {at} failed, or gave other bytes")
guests = [threading.Thread(target=guest, args=d) for d in enumerate(disks)]
for t in guests: t.start()
while any(t.is_alive() for t in guests): start = time.time(); time.sleep(.02); nap = max(nap, time.time() - start - .02)
late = sum(t > 2 for t in took); text = f"{late} of {len(took)} reads took over 2 s, and the worst {max(took):.2f} s (longest wait for a processor: {nap:.2f} s)"
if late and nap > .5: finish(2, "this machine is too busy to judge: " + text)
finish(1, "WRONG: " + text) if late else finish(0, text)
PY
