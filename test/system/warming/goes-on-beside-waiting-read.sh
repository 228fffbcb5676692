#!/bin/bash
# N1628: R14, R15: one guest's read waits for a piece of an early image whose publish was killed, as S8 allows. Its host, otherwise idle, then does
# no background work at all, so `publish --warm --tag` of an unrelated, sound image hangs for as long as that guest keeps trying.
# Cause: Scheduler.inLull (internal/swarm/sched/idle.go) starts no idle fetch while any other exists, even one that every source has refused.
# CONTROL=1 leaves the read out. Needs tc and qemu-io. Usage: $0 PATH_TO_SWARMBOOT, as root.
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
node(1, "--memory", "256MiB")
open("rc1.raw", "wb").write(os.urandom(32 << 20)); open("other.raw", "wb").write(os.urandom(8 << 20))
sp.run("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 40mbit burst 64kb latency 20ms", shell=True, check=True)  # so that the upload lasts
publish = spawn("publish.log", "publish", "rc1.raw", "--format", "raw", "--name", "rc1", "--early")
until(30, lambda: "bootable rc1" in open("publish.log").read()) or die("not bootable", open("publish.log").read())
uri = must("attach", "rc1", "--vm", "v", "--data", "n1")
publish.poll() is None or die("the upload was too quick")
publish.kill(); publish.wait(); sp.run("tc qdisc del dev lo root", shell=True, check=True); time.sleep(1)
if not CONTROL: PROCS.append(sp.Popen(["qemu-io", "-r", "-f", "raw", uri, *[f"--cmd=read {at}M 4k" for at in range(31, 0, -1)]], stdout=sp.DEVNULL, stderr=sp.DEVNULL, start_new_session=True))
time.sleep(15)  # until then, the origin waits for more hosts
began = time.time()
publish = spawn("other.log", "publish", "other.raw", "--format", "raw", "--name", "other", "--warm", "--tag", "latest")
until(45, lambda: publish.poll() is not None) and publish.returncode == 0 or wrong(
    f"`publish --warm` of another 8 MiB has exit code {publish.returncode} after {time.time() - began:.0f} s:", open("other.log").read().splitlines()[-1])
right(f"the other image is warm after {time.time() - began:.1f} s")
PY
