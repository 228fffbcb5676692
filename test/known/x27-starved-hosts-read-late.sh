#!/bin/bash
# B5, R3. Nothing fails and no link has a limit, but four hosts and their origin share one processor with 200 busy loops. Reads take over 2 s.
# The result says for how many of them the kernel's count of the node's waits for a processor covers the excess.
# Shows only sometimes.
# Runs alone.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
MB, SECONDS, DEPTH = 256, 15, 16
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23130"
source = origin(); until(lambda: sb("images", check=False).returncode == 0); image("rc1", MB); want = open("rc1.raw", "rb")
hosts = [node(i) for i in range(4)]; until(lambda: all(status(f"n{i}").get("members") == 4 for i in range(4)))
disks, core = [Disk("rc1", "vm", f"n{i}") for i in range(4)], min(os.sched_getaffinity(0))
if not CONTROL:
    for p in source, *hosts: sh(f"taskset -acp {core} {p.pid} >/dev/null")
    for _ in range(200): procs.append(sp.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]))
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
