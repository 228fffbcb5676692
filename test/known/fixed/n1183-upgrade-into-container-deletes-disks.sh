#!/bin/bash
# L3, L12. The node of 352526e is replaced by this one in a PID namespace of its own, which then restarts. A running job must keep its disk until it ends,
# and a plain `detach` must spare that of an idle guest, which can then write.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 upgrades the node where it is.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"; NEW, SB = SB, third_release()
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
def start(*prefix):
    p = daemon("n", "node", "--listen", "127.0.0.1:23200", "--data", "n", "--memory", "128MiB", "--no-keep-awake", prefix=prefix); until(lambda: status("n")); return p
n = start(); guest = Disk("a", "v", "n"); assert guest.write(0, bytes(512)) == 0; path = guest.s.getpeername()
job = daemon("job", "run", "a", "--vm", "job", "--data", "n", "--", "sh", "-c", "touch began; for _ in $(seq 2000); do [ -e end ] && break; sleep .1; done")
until(lambda: os.path.exists("began")); time.sleep(.05); SB = NEW  # start times count in hundredths of a second
for _ in range(2):
    os.kill(int(sp.getoutput(f"cat /proc/{n.pid}/task/*/children 2>/dev/null") or n.pid), signal.SIGTERM); n.wait()
    n = start(*(() if CONTROL else ("unshare", "--pid", "--mount-proc", "--kill-child")))
    for vm in "job", "v":
        if sb("detach", vm, "--data", "n", check=False).returncode != 75: finish(1, f"WRONG: VM {vm} runs, and its disk is not in use")
guest.connect(path)
if guest.write(0, bytes(512)): finish(1, "WRONG: the guest may no longer write")
guest.s.close(); sh("touch end"); job.wait(); any(sb("detach", "v", "--data", "n", check=False).returncode == 0 for _ in range(20))
finish(1, "WRONG: a disk has outlived its user") if status("n")["vms"] else finish(0, "each disk lasted as long as its user")
PY
