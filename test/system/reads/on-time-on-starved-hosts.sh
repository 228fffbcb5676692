#!/bin/bash
# X27: B5, R3. Nothing fails and no link has a limit, but four hosts and their origin share one processor with 200 busy loops. Reads take over 2 s.
# The result says for how many of them the kernel's count of the node's waits for a processor covers the excess.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../lib/reads.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23130"
source = origin(); until(lambda: sb("images", check=False).returncode == 0); image("rc1", 256)
hosts = [node(i) for i in range(4)]; until(lambda: all(status(f"n{i}").get("members") == 4 for i in range(4)))
disks, core = [Disk("rc1", "vm", f"n{i}") for i in range(4)], min(os.sched_getaffinity(0))
if not CONTROL:
    for p in source, *hosts: sh(f"taskset -acp {core} {p.pid} >/dev/null")
    for _ in range(200): procs.append(sp.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]))
def run_delay(p):  # the kernel's count of the time that a process's threads have waited for a processor
    return sum(int(open(f"/proc/{p.pid}/task/{t}/schedstat").read().split()[1]) for t in os.listdir(f"/proc/{p.pid}/task")) / 1e9
took, _ = load(own_shares(disks, 256), 15, meter=lambda guest: run_delay(hosts[guest]))
judge(took, 0, f"; the host's wait for a processor explains {sum(t > 2 and wait >= t - 2 for t, wait in took)}")
PY
