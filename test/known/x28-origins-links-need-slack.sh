#!/bin/bash
# Runs alone.
# Shows only sometimes.
# B5, R3. Five hosts have one guest each, with 16 reads of 256 KiB in flight. A link beyond each origin's own network card gives each guest
# 4.2 MB/s, twice what the bytes need for 2 s. A read now and then takes over 2: TCP shares that link unequally, and the origin cannot see it.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
MB, H = 512, 5
ons = [machine(i) for i in (0, 1)]
O = os.environ["SWARMBOOT_ORIGINS"] = ",".join(ip(i) + ":23130" for i in (0, 1))
for i in 0, 1: daemon(f"o{i}", "origin", "--listen", ip(i) + ":23130", "--store", f"s{i}", "--peers", O, prefix=ons[i])
until(lambda: sb("images", "--check", check=False).returncode == 0); image("rc1", MB); want = open("rc1.raw", "rb")
hosts = range(10, 10 + H); ns = {i: machine(i) for i in hosts} | dict(enumerate(ons))
for i in hosts: daemon(f"n{i}", "node", "--listen", ip(i) + ":23131", "--data", f"n{i}", "--rack", f"r{i % 2}", "--memory", "256MiB", "--cache-size", "256MiB", "--no-keep-awake", prefix=ns[i])
until(lambda: all(status(f"n{i}").get("members") == H for i in hosts))
for i in 0, 1: sh(f"ip link add f{i} type ifb; ip link set f{i} up; tc qdisc add dev f{i} root tbf rate {os.environ.get('RATE','84mbit')} burst 64k latency 20ms")
for h in () if CONTROL else hosts:
    sh(f"tc qdisc add dev p{h} clsact")
    for i in 0, 1: sh(f"tc filter add dev p{h} egress protocol ip u32 match ip src {ip(i)}/32 action mirred egress redirect dev f{i}")
disks = [Disk("rc1", "vm", f"n{i}") for i in hosts]
took, end, nap = [], time.time() + 15, 0
def guest(seed, d):  # keeps 16 reads of 256 KiB in flight
    fresh, asked = random.Random(0).sample(range(0, MB << 20, N), (MB << 20) // N)[seed::H], {}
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
