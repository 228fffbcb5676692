#!/bin/bash
# N1627: S7, O7, E4, E5: with one of two origins down, a `run --standalone` of an early image hangs on its first read of a piece that is not
# uploaded yet. It hangs on after the publish has exited 0, although the live origin has every piece, and gets EIO after five minutes.
# Cause: Source.fetch (internal/swarm/direct/direct.go) never asks an origin again that has refused once, and waits for the dead one's
# link. So it never returns ErrNoCopy, which is all that Cached.fetchForGuest (cached.go) repeats.
# CONTROL=1 leaves both origins up. Needs tc and qemu-img. Usage: $0 PATH_TO_SWARMBOOT, as root.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount "$0" "$@"
ip link set lo up || exit 2
exec /usr/bin/python3 - "${1:?path of swarmboot}" <<'PY'
import atexit, json, os, re, shutil, signal, socket, subprocess as sp, sys, tempfile, time
SB, CONTROL, W, PROCS = os.path.realpath(sys.argv[1]), os.environ.get("CONTROL") == "1", tempfile.mkdtemp(), []
def cleanup():
    for p in PROCS:
        try: os.killpg(p.pid, signal.SIGKILL)
        except OSError: pass
        p.wait()
    shutil.rmtree(W, ignore_errors=True)
atexit.register(cleanup); signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.excepthook = lambda *e: (sys.__excepthook__(*e), cleanup(), os._exit(2))
def die(*why): print("set-up failed:", *why); sys.exit(2)
def wrong(*why): print("WRONG:", *why); sys.exit(1)
def right(*why): print("right:", *why); sys.exit(0)
os.chdir(W); open("sb.toml", "w").close()
os.environ.update(SWARMBOOT_CONFIG=W + "/sb.toml", SWARMBOOT_KEY=W + "/k", SWARMBOOT_MONITOR="off", HOME=W, TMPDIR=W)
def spawn(log, *a, **more):
    PROCS.append(sp.Popen([SB, *a], **{"stdin": sp.DEVNULL, **more}, stdout=open(log, "a"), stderr=sp.STDOUT, start_new_session=True)); return PROCS[-1]
def sb(*a, t=60): return sp.run([SB, *a], stdin=sp.DEVNULL, capture_output=True, text=True, timeout=t)
def must(*a):
    r = sb(*a)
    return r.stdout.strip() if r.returncode == 0 else die(a, r.stderr[-500:])
def until(seconds, test):
    end = time.time() + seconds
    while not test():
        if time.time() > end: return False
        time.sleep(.05)
    return True
def farm(*origins): open("sb.toml", "w").write(f"origins = {json.dumps(origins)}\n")
def node(i, *flags):
    p = spawn(f"n{i}.log", "node", "--listen", f"127.0.0.1:{7100 + i}", "--data", f"n{i}", "--no-keep-awake", *flags)
    return p if until(15, lambda: sb("status", "--data", f"n{i}").returncode == 0) else die("node", i)
must("keygen", "--out", "k")
A, B, C = (f"127.0.0.1:{p}" for p in (7000, 7001, 7002)); farm(A, B)
members = [spawn(f"m{i}.log", kind, "--listen", addr, "--store", f"s{i}", "--peers", f"{A},{B},{C}")
           for i, (kind, addr) in enumerate((("origin", A), ("origin", B), ("witness", C)))]
until(30, lambda: sb("images", "--check").returncode == 0) or die("the farm does not start")
time.sleep(2)
if not CONTROL: members[1].kill(); time.sleep(6)
open("rc1.raw", "wb").write(os.urandom(32 << 20))
sp.run("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 40mbit burst 64kb latency 20ms", shell=True, check=True)  # so that the upload lasts
publish = spawn("publish.log", "publish", "rc1.raw", "--format", "raw", "--name", "rc1", "--early", "--min-origins", "1")
until(30, lambda: "bootable rc1" in open("publish.log").read()) or die("not bootable", open("publish.log").read())
guest = """import nbd, sys; want = open('rc1.raw', 'rb').read(); h = nbd.NBD(); h.connect_uri(sys.argv[1]); open('reading', 'w')
sys.exit(any(h.pread(4096, at) != want[at:at + 4096] for at in range(31 << 20, 0, -1 << 20)))"""  # the upload's order varies
job = spawn("job.log", "run", "rc1", "--standalone", "--cache-dir", "cache", "--", "/usr/bin/python3", "-c", guest, "{uri}")
until(20, lambda: os.path.exists("reading") or job.poll() is not None) or die("the job does not start", open("job.log").read())
if job.poll() == 75: right("the job is refused")
publish.poll() is None or die("the upload was too quick")
publish.wait(60) == 0 or die("publish", open("publish.log").read())
if not until(30, lambda: job.poll() is not None):
    again = sb("run", "rc1", "--standalone", "--cache-dir", "cache2", "--", "/usr/bin/python3", "-c", guest, "{uri}").returncode
    wrong(f"30 s after the publish exited 0, the guest still waits for a read of 4 KiB; the same job started now exits {again}")
job.returncode == 0 or wrong("the job exited", job.returncode, open("job.log").read()[-300:])
right("the guest has its bytes")
PY
