#!/bin/bash
# N1525: Promises 7 and 6: an interrupted command never undoes a later one. `rm NAME` is killed while its request is held up on the network.
# A later `publish` binds NAME for the first time, and exits 0. The request then arrives, and removes the new image and its name for ever.
# Cause: State.remove (internal/origin/catalog/names.go) compares Command.Began with tags' moves only, and not with the name's binding.
# CONTROL=1 lets each `rm` end before the publish. The link stalls at each packet in turn, with a name for each.
# Usage: $0 PATH_TO_SWARMBOOT. Needs root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
[ -n "${ISOLATED:-}" ] || { unshare --net --mount true || exit 2; ISOLATED=1 exec unshare --net --mount bash "$0" "$@"; }
ip link set lo up; SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); trap 'cd /; rm -rf "$W"' EXIT; cd "$W" || exit 2
export SB SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
python3 - <<'PY'
import os, socket, subprocess as sp, sys, threading, time, traceback
SB, CONTROL, A, kids = os.environ["SB"], os.environ.get("CONTROL") == "1", "127.0.0.1:7400", []
def end(code, text):
    for k in kids: k.kill(); k.wait()
    print(["right:", "WRONG:", "BROKEN:"][code], text, flush=True); os._exit(code)
sys.excepthook = lambda *e: end(2, "".join(traceback.format_exception(*e)))
def sb(*a): return sp.run([SB, *a, "--origins", A], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=40)
def must(*a):
    for _ in range(50):
        r = sb(*a)
        if r.returncode == 0: return r.stdout
        time.sleep(.1)
    end(2, f"{a}: {r.stdout}")
def publish(name, how=must):
    if not os.path.exists(name + ".raw"): open(name + ".raw", "wb").write(os.urandom(1 << 20))
    return how("publish", name + ".raw", "--format", "raw", "--name", name)
def images(): return {l.split()[0]: l.replace(",", " ").split()[1:] for l in must("images").splitlines() if l.strip()}
open("sb.toml", "w").close(); sp.run([SB, "keygen", "--out", "k"], capture_output=True, check=True)
kids.append(sp.Popen([SB, "origin", "--listen", A, "--store", "s"], stdout=sp.DEVNULL, stderr=sp.DEVNULL))
healed = threading.Event()
def interrupted(n, *a):
    """Runs a command over a link that stalls from the command's nth packet until it is healed, and kills the command."""
    server, sent, stalled = socket.create_server(("127.0.0.1", 0)), [0], threading.Event()
    def pump(src, dst, up):
        try:
            while data := src.recv(65536):
                sent[0] += up
                if up and sent[0] >= n: stalled.set(); healed.wait()
                dst.sendall(data)
        except OSError: pass
        healed.wait(); time.sleep(1); dst.close()
    def serve():
        while True:
            c, o = server.accept()[0], socket.create_connection(("127.0.0.1", 7400))
            for args in (c, o, 1), (o, c, 0): threading.Thread(target=pump, args=args, daemon=True).start()
    threading.Thread(target=serve, daemon=True).start()
    p = sp.Popen([SB, *a, "--origins", "127.0.0.1:%d" % server.getsockname()[1]], stdin=sp.DEVNULL, stdout=sp.DEVNULL, stderr=sp.DEVNULL); kids.append(p)
    until = time.time() + 5
    while p.poll() is None and not stalled.wait(.01) and time.time() < until: pass
    p.kill()
    return p.wait() < 0 and stalled.is_set()
publish("base"); safe = []
for n in range(1, 15):
    name = f"rc{n}"
    if CONTROL: sb("rm", name)
    elif not interrupted(n, "rm", name):
        if n == 1: end(2, "the link did not stall")
        continue
    if publish(name, sb).returncode == 0 and name in images(): safe.append(name)
healed.set(); time.sleep(3); now = images()
for name in safe:
    if name not in now: end(1, f"publish of {name} exited 0, and an rm killed before it began removed it; publishing again says: {publish(name, sb).stdout.strip()}")
end(0, f"{len(safe)} images stand")
PY
