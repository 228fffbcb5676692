#!/usr/bin/env bash
# X30: B5, R3. Nothing fails and no link has a limit, but the origin is 1 s away. A guest keeps 16 reads of 256 KiB in flight, which is 5 MB of pieces.
# A read waits for several round trips: two for its index pages, and one for its pieces.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
TRIP = 0 if CONTROL else float(os.environ.get("TRIP", 1))
lone_origin(); image("rc1", 256)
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
        a, b = server.accept()[0], socket.create_connection(("127.0.0.1", 23190))
        for s in a, b: s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        background(carry, a, b); background(carry, b, a)
background(far, socket.create_server(("127.0.0.1", 23140)))
node(0, "--origins", "127.0.0.1:23140"); until(lambda: status("n0").get("members") == 1); time.sleep(5)
judge(*load(own_shares([Disk("rc1", "vm", "n0")], 256), 10))
PY
