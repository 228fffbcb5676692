#!/usr/bin/env bash
# N2900: for a moment the kernel has no memory for a reply to a guest. The node hung up on that guest, and logged nothing.
# Cause: socket.Write (internal/disk/nbd) took every error but EAGAIN for the client's departure. CONTROL=1 injects EAGAIN.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 8); n = plain_node(0); d = Disk("a", "v", "n0"); assert d.read(0, 4096)[0] == 0
[inode] = [line.split()[4] for line in sp.getoutput("ss -Hx state established").splitlines() if "n0/" in line and "control" not in line]
for at, error in (N, "ENOBUFS"), (2 * N, "ENOMEM"):
    trace = sp.Popen(["strace", "-f", "-o", error, "-p", str(n.pid), "-P", f"socket:[{inode}]", "-e", "trace=write,sendto,splice",
        "-e", "inject=write,sendto,splice:error=" + ("EAGAIN" if CONTROL else error) + ":when=1..2"], stderr=sp.PIPE, text=True)
    any("attached" in line for line in trace.stderr) or broken("strace")
    d.ask(0, at, N)
    try: code, _, data = d.reply(N)
    except (EOFError, ConnectionError): wrong(f"after {error} the node hung up, and its last words are:", sp.getoutput("tail -n 1 n0.log"))
    if code or data != os.pread(os.open("a.raw", 0), N, at): wrong(f"after {error} the read failed, or gave other bytes")
    trace.terminate(); trace.wait()  # only now, since a call that strace leaves in mid-injection fails with ENOSYS
    re.search(r"write.*INJECTED", open(error).read()) or broken("no write has failed")
right("the guest has its replies")
PY
