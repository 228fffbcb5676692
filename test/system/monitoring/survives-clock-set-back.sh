#!/bin/bash
# N1629: V1, V2, V9: a host's clock is set back (as by NTP) after an attach, and its node restarts before the guest reads. It reports a boot of
# negative length, and the origin then panics in every `farm`, `vms --all`, live page and /metrics, also after that VM is deleted.
# Cause: bootTimer (internal/node/boot/timer.go) subtracts a saved wall-clock time. In internal/origin/dashboard, releaseOf keeps VMs with
# Boot != 0, tally lists those with Boot > 0, and waitSince (release.go) takes Slowest[:1] of the empty list.
# The script leaves the clock alone, and dates the stopped node's record a minute ahead. CONTROL=1 dates it a minute back. Usage: $0 PATH_TO_SWARMBOOT, as root.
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
import datetime, glob, urllib.request, zlib
A = "127.0.0.1:7000"; farm(A)
spawn("origin.log", "origin", "--listen", A, "--store", "s", "--monitor", "127.0.0.1:7480")
until(20, lambda: sb("images").returncode == 0) or die("origin")
host = node(1); time.sleep(2)
open("rc1.raw", "wb").write(os.urandom(4 << 20)); must("publish", "rc1.raw", "--format", "raw", "--name", "rc1")
uri = must("attach", "rc1", "--vm", "v", "--data", "n1")
host.terminate(); host.wait()
# This is the record that a clock which was a minute fast would have written (docs/formats/vm.md).
[path] = [p for p in glob.glob("n1/vms/v/*.json") if '"attached"' in open(p).read()]
file = json.load(open(path))
file["body"]["attached"] = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=-60 if CONTROL else 60)).isoformat()
body = json.dumps(file["body"], separators=(",", ":"))
open(path, "w").write('{"version":%d,"crc32":%d,"body":%s}\n' % (file["version"], zlib.crc32(f"{file['version']} {body}".encode()), body))
node(1)
sp.run(["qemu-io", "-r", "-f", "raw", uri, "-c", "read 0 1M"], stdout=sp.DEVNULL, check=True); time.sleep(3)
must("detach", "v", "--data", "n1"); time.sleep(3)
def page(path):
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7480" + path, timeout=5).status
    except Exception as e: return type(e).__name__
got = {"farm": sb("farm").returncode, "vms --all": sb("vms", "--all").returncode, "/": page("/"), "/metrics": page("/metrics")}
list(got.values()) == [0, 0, 200, 200] or wrong("with the VM deleted and the origin up:", got, re.findall(r"panic.{0,120}", open("origin.log").read())[:1])
right("the origin shows the farm")
PY
