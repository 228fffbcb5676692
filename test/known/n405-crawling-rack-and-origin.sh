#!/bin/bash
# Runs alone.
# Shows only sometimes.
# B5, R3. What is left of N400. Of 30 hosts in racks of four, three in one rack receive at 2 Mb/s, and one origin sends at 2 Mb/s. The other
# origin is idle, and no other link has a limit. The only guest, on that rack's healthy host, reads 5 MB/s with at most 16 reads of 256 KiB in flight.
# In about half of the runs, ten or more of its reads take 2 to 4.5 s. The control leaves the hosts' links alone. 352526e has it too, with 6.5 s.
# Suspected cause: the crawling relays are most of this host's witnesses, and more than a tenth of its row, so hearsay (internal/swarm/sched/hearsay.go) takes
# their waits for the origins' queues. A trial build without hearsay had 2.2 to 2.5 s in three runs, which the spread could explain. The rest is not traced; the deadline asks the crawling origin first, as in N401.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
import select
def P(k, d): return type(d)(os.environ.get(k, d))
def load(disks, name, mb, seconds, rate=5, depth=16, n=N, same=False, burst=False, during=None):
    """Each guest begins up to `rate` MB/s of reads, with at most `depth` in flight. Returns (start, seconds) of each read."""
    took, t0, nap, want = [], time.time(), 0, open(name + ".raw", "rb")
    def guest(seed, d):
        fresh, asked, due = random.Random(0 if same else seed).sample(range(0, mb << 20, N), (mb << 20) // N), {}, t0
        while asked or fresh and time.time() < t0 + seconds:
            more = lambda: len(asked) < depth and fresh and time.time() < t0 + seconds
            while more() and time.time() >= due:
                for _ in range(depth - len(asked) if burst else 1):
                    if fresh: at = fresh.pop(); asked[at] = time.time(); d.ask(0, at, n); due = max(due, time.time() - .05) + n / rate / 1e6
            if not select.select([d.s], [], [], max(0, due - time.time()) if more() else 90 if asked else 0)[0]:
                if asked and time.time() - min(asked.values()) > 89: finish(1, "WRONG: a read had no answer in 90 s")
                continue
            err, at, data = d.reply(n); began = asked.pop(at); took.append((began - t0, time.time() - began))
            if err or data != os.pread(want.fileno(), n, at): finish(1, f"WRONG: the read at {at} failed ({err}) after {took[-1][1]:.1f} s, or gave other bytes")
    guests = [threading.Thread(target=guest, args=d) for d in enumerate(disks)]
    for t in guests: t.start()
    if during: threading.Thread(target=during, daemon=True).start()
    while any(t.is_alive() for t in guests): start = time.time(); time.sleep(.02); nap = max(nap, time.time() - start - .02)
    return took, nap
def judge(took, nap):
    late = sum(t > 2 for _, t in took); text = f"{late} of {len(took)} reads took over 2 s, and the worst {max(t for _, t in took):.2f} s (longest wait for a processor: {nap:.2f} s)"
    if os.environ.get("V"): print("worst by 2 s of start:", *(f"{max([t for s, t in took if s // 2 == k], default=0):.1f}" for k in range(int(max(took)[0] // 2) + 1)))
    if late and nap > .5: finish(2, "this machine is too busy to judge: " + text)
    finish(1, "WRONG: " + text) if late else finish(0, text)
os.environ.setdefault("H", "30")
os.environ.setdefault("RS", "4")
os.environ.setdefault("C", "3")
os.environ.setdefault("B", "1")
os.environ.setdefault("OW", "o")
MB, H, RS, C, G = P("MB", 256), P("H", 20), P("RS", 4), P("C", 2), P("G", 1)
O = os.environ["SWARMBOOT_ORIGINS"] = ",".join(ip(i) + ":23130" for i in (0, 1))
ns = {i: machine(i) for i in (0, 1)}
origins = [daemon(f"o{i}", "origin", "--listen", ip(i) + ":23130", "--store", f"s{i}", "--peers", O, prefix=ns[i]) for i in (0, 1)]
until(lambda: sb("images", "--check", check=False).returncode == 0); image("rc1", MB)
hosts = range(10, 10 + H); ns |= {i: machine(i) for i in hosts}
np = {i: daemon(f"n{i}", "node", "--listen", ip(i) + ":23131", "--data", f"n{i}", "--rack", f"r{(i - 10) // RS}", "--memory", "128MiB", "--cache-size", "64MiB", "--no-keep-awake", prefix=ns[i]) for i in hosts}
until(lambda: all(status(f"n{i}").get("members") == H for i in hosts))
disks = [Disk("rc1", "vm", f"n{i}") for i in hosts[C:C + G]]
if P("KO", 0): origins[1].kill()
tbf = f"root tbf rate {P('SLOW', '2mbit')} {P('Q', 'burst 16k latency 20ms')}"
def crawl(i, way):
    if "i" in way: sh(f"tc qdisc replace dev p{i} {tbf}")
    if "o" in way: sh(f"{' '.join(ns[i])} tc qdisc replace dev eth0 {tbf}")
for i in () if CONTROL else hosts[:C]: crawl(i, P("WAY", "i"))
crawl(0, P("OW", ""))
def flap():
    who = ([np[i] for i in hosts[:C]] if "h" in P("FLAP", "") else []) + ([origins[0]] if "o" in P("FLAP", "") else [])
    while who:
        for p in who: p.send_signal(signal.SIGSTOP)
        time.sleep(P("OFF", .3))
        for p in who: p.send_signal(signal.SIGCONT)
        time.sleep(P("ON", .02))
judge(*load(disks, "rc1", MB, P("T", 15), depth=P("D", 16), burst=P("B", 0), n=P("SZ", N), rate=P("RATE", 5.), same=P("SAME", 0), during=flap))
PY
