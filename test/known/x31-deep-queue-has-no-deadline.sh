#!/bin/bash
# B5, R3. A guest has twice the link that the sizing rule asks for, but keeps 128 reads of 256 KiB in flight. They take over 2 s, since the link
# needs longer than that for their bytes. In the control it keeps 16.
# Runs alone.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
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
