#!/usr/bin/env bash
# N1665: M2: one job reads 4 KiB of an image with 1.5 million pieces (as many as some 90 GB of data has). The node then places that image, and
# goes far over --memory, with no guest attached.
# Cause: pass.placeShare (internal/node/prefetch/pass.go) keeps a map entry for every piece of each placed image, and a list of its share,
# and package memory gives neither a part of the budget. The pieces here are tiny only to save time and disk.
# CONTROL=1 runs the job on a small image.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A, PIECES, BUDGET = "127.0.0.1:7000", int(os.environ.get("PIECES", 1500000)), int(os.environ.get("BUDGET", 128)); farm(A)
daemon("origin", "origin", "--listen", A, "--store", "s")
until(answers)
STEP = 5 * 4096  # four blocks of zeros end a piece
publish = daemon("publish", "publish", "-", "--format", "raw", "--name", "big", "--size", str(PIECES * STEP), stdin=sp.PIPE)
import fcntl; fcntl.fcntl(publish.stdin, fcntl.F_SETPIPE_SZ, 1 << 20)
chunk = bytearray(50 * STEP)
for first in range(0, PIECES, 50):
    for i in range(50): chunk[i * STEP + 600:i * STEP + 608] = (first + i + 1).to_bytes(8, "little")
    publish.stdin.write(chunk)
publish.stdin.close(); publish.wait() == 0 or broken("publish", open("publish.log").read())
open("small.raw", "wb").write(os.urandom(4 << 20)); must("publish", "small.raw", "--format", "raw", "--name", "small")
host = plain_node(1, "--memory", f"{BUDGET}MiB")
peak = lambda: int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{host.pid}/status").read())[1]) >> 10
must("run", "small" if CONTROL else "big", "--data", "n1", "--", "qemu-io", "-r", "-f", "raw", "{uri}", "-c", "read 0 4k")
after_job = peak()
within(30, lambda: peak() > 2 * BUDGET)
peak() <= BUDGET * 1.1 or wrong(f"with --memory {BUDGET}MiB, the node had taken {after_job} MiB when the job ended, and {peak()} MiB soon after")
right(f"a peak of {peak()} MiB")
PY
