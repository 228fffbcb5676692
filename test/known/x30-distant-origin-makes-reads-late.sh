#!/bin/bash
# B5, R3. Nothing fails and no link has a limit, but the origin is 1 s away. A guest keeps 16 reads of 256 KiB in flight, which is 5 MB of pieces.
# A read waits for several round trips: for its index pages, and for room on its host (internal/swarm/sched/demand.go).
# Runs alone.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
MB, SECONDS, DEPTH, TRIP = 256, 10, 16, 0 if CONTROL else float(os.environ.get("TRIP", 1))
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23130"
source = origin(); until(lambda: sb("images", check=False).returncode == 0); image("rc1", MB); want = open("rc1.raw", "rb")
import contextlib, queue
def background(f, *a): threading.Thread(target=f, args=a, daemon=True).start()
def carry(a, b):  # one direction of a long line
    line = queue.Queue()
    def deliver():
        with contextlib.suppress(OSError):
            while True:
                due, data = line.get(); time.sleep(max(0, due - time.time()))
                b.sendall(data) if data else b.shutdown(socket.SHUT_WR)
    background(deliver)
    with contextlib.suppress(OSError):
        while data := a.recv(1 << 20): line.put((time.time() + TRIP / 2, data))
    line.put((time.time() + TRIP / 2, b""))
def far(server):
    while True:
        a, b = server.accept()[0], socket.create_connection(("127.0.0.1", 23130))
        for s in a, b: s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        background(carry, a, b); background(carry, b, a)
background(far, socket.create_server(("127.0.0.1", 23140)))
hosts = [node(0, "--origins", "127.0.0.1:23140")]; until(lambda: status("n0").get("members") == 1); time.sleep(5)
disks = [Disk("rc1", "vm", "n0")]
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
