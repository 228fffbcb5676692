#!/bin/bash
# X30: B5, R3. Nothing fails and no link has a limit, but the origin is 1 s away. A guest keeps 16 reads of 256 KiB in flight, which is 5 MB of pieces.
# A read waits for several round trips: two for its index pages, and one for its pieces.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
# Open bug.
# Runs alone.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../lib/reads.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
TRIP = 0 if CONTROL else float(os.environ.get("TRIP", 1))
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23130"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("rc1", 256)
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
node(0, "--origins", "127.0.0.1:23140"); until(lambda: status("n0").get("members") == 1); time.sleep(5)
judge(*load(own_shares([Disk("rc1", "vm", "n0")], 256), 10))
PY
