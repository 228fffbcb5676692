#!/bin/bash
# L3 (a process that a restart cut off still uses its disk). The node comes back in a PID namespace of its own, twice. A plain `detach` must still spare the disk of an idle guest.
# Its client's file must also have the name by which 352526e would remove it (N953).
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 restarts the node as it was.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
def start(*prefix):
    p = daemon("n", "node", "--listen", "127.0.0.1:23200", "--data", "n", "--memory", "128MiB", "--no-keep-awake", prefix=prefix); until(lambda: status("n")); return p
n = start(); guest = Disk("a", "v", "n"); assert guest.write(0, bytes(512)) == 0; names = os.listdir("n/vms/v/clients")
if [len(name.split()) for name in names] != [5]: finish(1, f"WRONG: the client's file is {names}")
for _ in range(2):
    os.kill(int(sp.getoutput(f"cat /proc/{n.pid}/task/*/children 2>/dev/null") or n.pid), signal.SIGTERM); n.wait()
    n = start(*(() if CONTROL else ("unshare", "--pid", "--mount-proc", "--kill-child")))
    if sb("detach", "v", "--data", "n", check=False).returncode != 75: finish(1, "WRONG: the guest runs, and its disk is not in use")
finish(0, "the guest has its disk")
PY
