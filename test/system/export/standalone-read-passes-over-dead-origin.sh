#!/usr/bin/env bash
# N1627: S7, O7, E4, E5: with one of two origins down, a `run --standalone` of an early image hangs on its first read of a piece that is not
# uploaded yet. It hangs on after the publish has exited 0, although the live origin has every piece, and gets EIO after five minutes.
# Cause: Source.fetch (internal/swarm/direct/direct.go) never asks an origin again that has refused once, and waits for the dead one's
# link. So it never returns ErrNoCopy, which is all that Cached.fetchForGuest (cached.go) repeats.
# CONTROL=1 leaves both origins up.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A, B, C = (f"127.0.0.1:{p}" for p in (7000, 7001, 7002)); farm(A, B)
members = [daemon(f"m{i}", kind, "--listen", addr, "--store", f"s{i}", "--peers", f"{A},{B},{C}")
           for i, (kind, addr) in enumerate((("origin", A), ("origin", B), ("witness", C)))]
within(30, lambda: attempt("images", "--check").returncode == 0) or broken("the farm does not start")
time.sleep(2)
if not CONTROL: members[1].kill(); time.sleep(6)
open("rc1.raw", "wb").write(os.urandom(32 << 20))
sp.run("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 40mbit burst 64kb latency 20ms", shell=True, check=True)  # so that the upload lasts
publish = daemon("publish", "publish", "rc1.raw", "--format", "raw", "--name", "rc1", "--early", "--min-origins", "1")
within(30, lambda: "bootable rc1" in open("publish.log").read()) or broken("not bootable", open("publish.log").read())
guest = """import nbd, sys; want = open('rc1.raw', 'rb').read(); h = nbd.NBD(); h.connect_uri(sys.argv[1]); open('reading', 'w')
sys.exit(any(h.pread(4096, at) != want[at:at + 4096] for at in range(31 << 20, 0, -1 << 20)))"""  # the upload's order varies
job = daemon("job", "run", "rc1", "--standalone", "--cache-dir", "cache", "--", "/usr/bin/python3", "-c", guest, "{uri}")
within(20, lambda: os.path.exists("reading") or job.poll() is not None) or broken("the job does not start", open("job.log").read())
if job.poll() == 75: right("the job is refused")
publish.poll() is None or broken("the upload was too quick")
publish.wait(60) == 0 or broken("publish", open("publish.log").read())
if not within(30, lambda: job.poll() is not None):
    again = attempt("run", "rc1", "--standalone", "--cache-dir", "cache2", "--", "/usr/bin/python3", "-c", guest, "{uri}").returncode
    wrong(f"30 s after the publish exited 0, the guest still waits for a read of 4 KiB; the same job started now exits {again}")
job.returncode == 0 or wrong("the job exited", job.returncode, open("job.log").read()[-300:])
right("the guest has its bytes")
PY
