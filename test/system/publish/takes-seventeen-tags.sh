#!/bin/bash
# N1668: C17, O2: `publish` with 17 `--tag` flags exits 2 with "--tag: a farm has at most 16 origins". No such limit on tags is documented.
# Cause: checkValues (internal/cli/values.go) applies originapi.MaxOrigins to every flag that has an entry in `checks`.
# CONTROL=1 gives 16 tags. Usage: $0 PATH_TO_SWARMBOOT, as root.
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
spawn("origin.log", "origin", "--listen", A, "--store", "s")
until(20, lambda: sb("images").returncode == 0) or die("origin")
open("rc1.raw", "wb").write(os.urandom(1 << 20))
r = sb("publish", "rc1.raw", "--format", "raw", "--name", "rc1", *[f"--tag=team{i}" for i in range(16 if CONTROL else 17)])
r.returncode and "origins" in r.stderr and wrong("publish exits", r.returncode, r.stderr.strip())
right("publish exits", r.returncode)
PY
