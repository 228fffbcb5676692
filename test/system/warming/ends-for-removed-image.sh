#!/bin/bash
# N1666: R8, R13, S8: `warm --farm` is given an early image, whose publish is then killed, and the operator gives it up with `rm`. Every host goes on
# asking the origins and the other hosts for its missing pieces, with no end. Each try lasts ten minutes, and holds up the rest of placement.
# Cause: Node.followList (internal/node/place.go) drops only an image that leaves the origins' list, which an unfinished one never entered.
# The order's waiter keeps it in Placer.placings, and placeAll (internal/node/prefetch/placer.go) takes images in turn.
# CONTROL=1 lets the publish finish before the `rm`. Needs tc and qemu-io. Usage: $0 PATH_TO_SWARMBOOT, as root.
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
for i in range(4): node(i, "--memory", "256MiB")
open("rc1.raw", "wb").write(os.urandom(32 << 20)); open("rc2.raw", "wb").write(os.urandom(16 << 20))
sp.run("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 40mbit burst 64kb latency 20ms", shell=True, check=True)  # so that the upload lasts
publish = spawn("publish.log", "publish", "rc1.raw", "--format", "raw", "--name", "rc1", "--early")
until(30, lambda: "bootable rc1" in open("publish.log").read()) or die("not bootable", open("publish.log").read())
sb("warm", "rc1", "--farm"); time.sleep(1)  # it may refuse
publish.poll() is None or die("the upload was too quick")
if not CONTROL: publish.kill()
sp.run("tc qdisc del dev lo root", shell=True, check=True); publish.wait(60); time.sleep(1)
must("rm", "rc1"); must("publish", "rc2.raw", "--format", "raw", "--name", "rc2")
status = lambda: json.loads(must("status", "--data", "n0", "--json"))
must("run", "rc2", "--data", "n0", "--", "qemu-io", "-r", "-f", "raw", "{uri}", "-c", "read 0 4k")
time.sleep(int(os.environ.get("PATIENCE", 30)))
def packets(): return int(re.search(r"lo:\s*\d+\s+(\d+)", open("/proc/self/net/dev").read())[1])
before = packets(); time.sleep(10); rate = (packets() - before) // 10
now = status()
told = f"{rate} packets a second, and a host is placing {now['placing']} with {now['cache']['bytes'] >> 20} MiB in its cache"
now["placing"] and wrong("long after the `rm` and the last read, the farm has", told)
right(told)
PY
