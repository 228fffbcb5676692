#!/usr/bin/env bash
# N420: M2 (`--memory` is a limit however many disks are busy). Up to 200 guests, or as many as the node takes, keep 16 cold reads of 256 KiB in flight.
# CONTROL=1 has 8 guests.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 512); n = node(0); until(lambda: status("n0"))
taken = [i for i in range(8 if CONTROL else 200) if attempt("attach", "a", "--vm", f"v{i}", "--data", "n0").returncode != 75]
assert len(taken) >= 8; disks = [Disk("a", f"v{i}", "n0") for i in taken]
def busy(d):
    for _ in range(16):
        for _ in range(16): d.ask(0, random.randrange(0, 512 << 20, N), N)
        for _ in range(16): assert d.reply(N)[0] == 0
began, guests = time.time(), [threading.Thread(target=busy, args=(d,)) for d in disks]; [g.start() for g in guests]; [g.join() for g in guests]
peak = next(int(l.split()[1]) for l in open(f"/proc/{n.pid}/status") if l.startswith("VmHWM")) >> 10
text = f"with --memory 128MiB the node took {peak} MiB, and the reads {time.time() - began:.0f} s"
wrong(text) if peak > 128 else right(text)
PY
