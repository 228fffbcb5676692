#!/bin/bash
# N1628: R14, R15, R10: a host with an idle VM restarts without its cache, after later boots and an origin's restart have replaced that image's
# prefetch plan. The node asks for the old plan, which nobody has, for ten minutes at a time. Meanwhile it does no background work, so
# `publish --warm --tag` of any other image hangs. Cause: Image.loadPlan (internal/node/prefetch/image.go) waits for a plan as for a guest's
# piece, and Scheduler.inLull (internal/swarm/sched/idle.go) starts no idle fetch while any other exists, even one that all have refused.
# CONTROL=1 leaves the cache in place. Needs libnbd. Usage: $0 PATH_TO_SWARMBOOT, as root.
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
A = "127.0.0.1:7000"; farm(A)
def origin():
    p = spawn("origin.log", "origin", "--listen", A, "--store", "s")
    return p if until(20, lambda: sb("images").returncode == 0) else die("origin")
server, host = origin(), node(1, "--memory", "256MiB")
for name in "rc1", "rc2": open(name + ".raw", "wb").write(os.urandom(32 << 20))
must("publish", "rc1.raw", "--format", "raw", "--name", "rc1")
def boot(reads):
    guest = f"import nbd, random, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); [h.pread(4096, i << 16) for i in random.Random(1).sample(range(512), 300)[:{reads}]]"
    must("run", "rc1", "--data", "n1", "--", "/usr/bin/python3", "-c", guest, "{uri}")
boot(100); time.sleep(2)
must("attach", "rc1", "--vm", "lasting", "--data", "n1")
host.terminate(); host.wait()
# Meanwhile another host boots the image, and is retired.
other = node(2, "--memory", "256MiB")
guest = "import nbd, random, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); [h.pread(4096, i << 16) for i in random.Random(1).sample(range(512), 300)[:150]]"
for _ in range(3): must("run", "rc1", "--data", "n2", "--", "/usr/bin/python3", "-c", guest, "{uri}")
must("drain", "--leave", "--data", "n2"); other.terminate(); other.wait()
server.terminate(); server.wait(); origin()
if not CONTROL: shutil.rmtree("n1/cache")
node(1, "--memory", "256MiB"); time.sleep(16)  # until then, the origin waits for more hosts
began = time.time()
publish = spawn("rc2.log", "publish", "rc2.raw", "--format", "raw", "--name", "rc2", "--warm", "--tag", "latest")
until(int(os.environ.get("PATIENCE", 45)), lambda: publish.poll() is not None) and publish.returncode == 0 or wrong(
    f"on an idle farm, `publish --warm` of another 32 MiB has exit code {publish.returncode} after {time.time() - began:.0f} s:", open("rc2.log").read().splitlines()[-1])
right(f"the next release is warm after {time.time() - began:.1f} s")
PY
