# For the scripts that time reads: a farm with a link for each machine, guests, and a judge of the 2 s.
import select
ns = {}  # for each machine, the words that run a command on it
def two_origins(mb):  # on machines 0 and 1, with an image named rc1
    global O; O = os.environ["SWARMBOOT_ORIGINS"] = ",".join(ip(i) + ":23130" for i in (0, 1))
    for i in 0, 1: ns[i] = machine(i); daemon(f"o{i}", "origin", "--listen", ip(i) + ":23130", "--store", f"s{i}", "--peers", O, prefix=ns[i])
    until(lambda: attempt("images", "--check").returncode == 0); image("rc1", mb)
def linked_hosts(count, rack, memory="256MiB", cache="256MiB", site=lambda i: ""):  # on machines 10 and up
    hosts = range(10, 10 + count); ns.update({i: machine(i) for i in hosts})
    for i in hosts: daemon(f"n{i}", "node", "--listen", ip(i) + ":23131", "--data", f"n{i}", "--rack", f"r{rack(i)}", "--memory", memory, "--cache-size", cache, "--no-keep-awake", *(("--site", site(i)) if site(i) else ()), prefix=ns[i])
    until(lambda: all(status(f"n{i}").get("members") == count for i in hosts)); return hosts
def near_and_far_origin():  # returns the near origin's process, and eleven disks of one host
    global MTU; MTU = 9000  # so that far.py has fewer packets to carry
    sh("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter >/dev/null; ip tuntap add far mode tun; ip link set far mtu 9000 txqueuelen 10000 up; ip route add default dev far table 7; ip rule add iif p1 lookup 7")
    procs.append(sp.Popen([sys.executable, LIB + "/far.py"]))
    two_origins(256); linked_hosts(4, lambda i: 0); disks = [Disk("rc1", f"vm{k}", "n10") for k in range(11)]; time.sleep(2)
    return next(p for p in procs if "s0" in p.args), disks
def limit(i, rate, burst="64k", inward=True, outward=True):
    tbf = f"root tbf rate {rate} burst {burst} latency 20ms"
    if inward: sh(f"tc qdisc replace dev p{i} {tbf}")
    if outward: sh(f"{' '.join(ns[i])} tc qdisc replace dev eth0 {tbf}")
def shuffled(mb, seed): return random.Random(seed).sample(range(0, mb << 20, N), (mb << 20) // N)
def own_orders(disks, mb): return [(d, shuffled(mb, seed)) for seed, d in enumerate(disks)]
def own_shares(disks, mb): return [(d, shuffled(mb, 0)[i::len(disks)]) for i, d in enumerate(disks)]
def load(guests, seconds, depth=16, rate=float("inf"), think=0, meter=lambda guest: 0):
    """Each guest, a disk and its places in rc1, fills its queue of `depth` reads of 256 KiB as often as `rate` bytes a second allow.
    Returns each read's seconds with how far `meter` rose meanwhile, and this script's longest wait for a processor."""
    took, end, nap, want = [], time.time() + seconds, 0, open("rc1.raw", "rb")
    def guest(i, d, fresh):
        asked, due = {}, time.time()
        def room(): return len(asked) < depth and fresh and time.time() < end
        while asked or room():
            if time.time() >= due:
                while room(): at = fresh.pop(); asked[at] = time.time(), meter(i); d.ask(0, at, N); due = max(due, time.time() - .05) + N / rate
            if not select.select([d.s], [], [], max(0, due - time.time()) if room() else 1)[0]:
                if asked and time.time() - min(asked.values())[0] > 90: wrong("a read had no answer in 90 s")
                continue
            err, at, data = d.reply(N); start, mark = asked.pop(at); took.append((time.time() - start, meter(i) - mark))
            if err or data != os.pread(want.fileno(), N, at): wrong(f"the read at {at} failed, or gave other bytes")
            if think: time.sleep(think)
    threads = [threading.Thread(target=guest, args=(i, *g)) for i, g in enumerate(guests)]
    for t in threads: t.start()
    while any(t.is_alive() for t in threads): start = time.time(); time.sleep(.02); nap = max(nap, time.time() - start - .02)
    return took, nap
def judge(took, nap, note=""):
    late = sum(t > 2 for t, _ in took); text = f"{late} of {len(took)} reads took over 2 s, and the worst {max(took)[0]:.2f} s{note}"
    if late and nap > .5: broken(f"this machine is too busy to judge, with a wait of {nap:.2f} s for a processor: {text}")
    wrong(text) if late else right(text)
