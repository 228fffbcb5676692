#!/bin/bash
# N1665: M2: one job reads 4 KiB of an image with 1.5 million pieces (as many as some 90 GB of data has). The node then places that image, and
# goes far over --memory, with no guest attached.
# Cause: pass.placeShare (internal/node/prefetch/pass.go) keeps a map entry for every piece of each placed image, and a list of its share,
# and package memory gives neither a part of the budget. The pieces here are tiny only to save time and disk.
# CONTROL=1 runs the job on a small image. Needs qemu-io. Usage: $0 PATH_TO_SWARMBOOT, as root.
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
A, PIECES, BUDGET = "127.0.0.1:7000", int(os.environ.get("PIECES", 1500000)), int(os.environ.get("BUDGET", 128)); farm(A)
spawn("origin.log", "origin", "--listen", A, "--store", "s")
until(20, lambda: sb("images").returncode == 0) or die("origin")
STEP = 5 * 4096  # four blocks of zeros end a piece
publish = spawn("publish.log", "publish", "-", "--format", "raw", "--name", "big", "--size", str(PIECES * STEP), stdin=sp.PIPE)
import fcntl; fcntl.fcntl(publish.stdin, fcntl.F_SETPIPE_SZ, 1 << 20)
chunk = bytearray(50 * STEP)
for first in range(0, PIECES, 50):
    for i in range(50): chunk[i * STEP + 600:i * STEP + 608] = (first + i + 1).to_bytes(8, "little")
    publish.stdin.write(chunk)
publish.stdin.close(); publish.wait() == 0 or die("publish", open("publish.log").read())
open("small.raw", "wb").write(os.urandom(4 << 20)); must("publish", "small.raw", "--format", "raw", "--name", "small")
host = node(1, "--memory", f"{BUDGET}MiB")
peak = lambda: int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{host.pid}/status").read())[1]) >> 10
must("run", "small" if CONTROL else "big", "--data", "n1", "--", "qemu-io", "-r", "-f", "raw", "{uri}", "-c", "read 0 4k")
after_job = peak()
until(30, lambda: peak() > 2 * BUDGET)
peak() <= BUDGET * 1.1 or wrong(f"with --memory {BUDGET}MiB, the node had taken {after_job} MiB when the job ended, and {peak()} MiB soon after")
right(f"a peak of {peak()} MiB")
PY
