#!/bin/bash
# N1524: gc keeps a tag's earlier images so that the tag can be rolled back. After three releases that were each rolled back, it keeps those three,
# and removes for ever the one image that `tag --back` leads to, so the rollback exits 1.
# Cause: Tag.earlier (internal/origin/catalog/tag.go) counts undone moves, which Tag.previous (undo.go) skips.
# CONTROL=1 has only two such releases.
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
for name in "rc1", "rc2": publish(name); must("tag", name, "latest")
for name in ["rc3", "rc4", "rc5"][:2 if CONTROL else 3]:
    publish(name); must("tag", name, "latest"); must("tag", "--back", "latest", "--if", name)
must("gc", "--prefix", "rc", "--keep-last", "3")
r = sb("tag", "--back", "latest", "--if", "rc2")
end(1, f"after gc the tag cannot go back one step: {r.stdout.strip()}") if r.returncode else end(0, r.stdout.strip())
PY
