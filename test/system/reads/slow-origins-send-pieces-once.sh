#!/usr/bin/env bash
# N213: R7, R8, B9 (a piece leaves the origins about once). 24 guests on 24 hosts miss the same 16 MiB at once, and each of the two origins has
# only 8 Mb/s. If an origin lets its link drop packets, connections stand still, and hosts ask for second copies (internal/swarm/link/uplink.go).
# CONTROL=1 leaves the trigger out.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
MB, H, READS, RATE = 16, 24, 64, os.environ.get("RATE", "8mbit")
O = os.environ["SWARMBOOT_ORIGINS"] = ",".join(ip(i) + ":23130" for i in (0, 1)); ns = [machine(i) for i in range(H + 2)]; hosts = range(2, H + 2)
for i in 0, 1: daemon(f"o{i}", "origin", "--listen", ip(i) + ":23130", "--store", f"s{i}", "--peers", O, prefix=ns[i])
until(lambda: attempt("images", "--check").returncode == 0); image("rc1", MB); want = open("rc1.raw", "rb")
for i in hosts: daemon(f"n{i}", "node", "--listen", ip(i) + ":23131", "--data", f"n{i}", "--rack", f"r{i % 3}", "--memory", "128MiB", "--background-rate", "1KB/s", "--no-keep-awake", prefix=ns[i])
until(lambda: all(status(f"n{i}").get("members") == H for i in hosts)); time.sleep(2)
for i in () if CONTROL else (0, 1): sh(f"{' '.join(ns[i])} tc qdisc replace dev eth0 root tbf rate {RATE} burst 64k latency 20ms")
disks, took = [Disk("rc1", "vm", f"n{i}") for i in hosts], []
def guest(d):  # keeps 16 reads of 256 KiB in flight
    fresh, asked = random.Random(0).sample(range(0, MB << 20, N), READS), {}
    while asked or fresh:
        while len(asked) < 16 and fresh: at = fresh.pop(); asked[at] = time.time(); d.ask(0, at, N)
        err, at, data = d.reply(N); took.append(time.time() - asked.pop(at))
        if err or data != os.pread(want.fileno(), N, at): wrong(f"the read at {at} failed, or gave other bytes")
guests, start = [threading.Thread(target=guest, args=(d,)) for d in disks], time.time()
for t in guests: t.start()
for t in guests: t.join()
spent = time.time() - start; time.sleep(1); copies = sum(status(f"n{i}")["from_origins"] for i in hosts) / (MB << 20)
text = f"the origins sent the image {copies:.2f} times; the guests took {spent:.1f} s, and the worst read {max(took):.1f} s"
wrong(text) if copies > 1.5 else right(text)
PY
