#!/usr/bin/env bash
# X27: B5, R3. Nothing fails and no link has a limit, but four hosts and their origin share one processor with 200 busy loops.
# The daemons have the priority of their packaged units, and a read is still late now and then if the other cores are busy too.
# The result says for how many late reads the kernel's count of the node's waits for a processor covers the excess.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
source = lone_origin(); image("rc1", 256)
hosts = [node(i) for i in range(4)]; until(lambda: all(status(f"n{i}").get("members") == 4 for i in range(4)))
disks, core = [Disk("rc1", "vm", f"n{i}") for i in range(4)], min(os.sched_getaffinity(0))
def give_priority(p, unit):  # as systemd does
    nice = next((int(line[5:]) for line in open(f"{os.environ['SRC']}/packaging/swarmboot-{unit}.service") if line.startswith("Nice=")), 0)
    for _ in range(2): sp.run(f"renice {nice} -p $(ls /proc/{p.pid}/task)", shell=True, capture_output=True)  # the second time for new threads
give_priority(source, "origin"); [give_priority(p, "node") for p in hosts]
if not CONTROL:
    for p in source, *hosts: sh(f"taskset -acp {core} {p.pid} >/dev/null")
    for _ in range(200): procs.append(sp.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]))
def run_delay(p):  # the kernel's count of the time that a process's threads have waited for a processor
    return sum(int(open(f"/proc/{p.pid}/task/{t}/schedstat").read().split()[1]) for t in os.listdir(f"/proc/{p.pid}/task")) / 1e9
took, _ = load(own_shares(disks, 256), 15, meter=lambda guest: run_delay(hosts[guest]))
judge(took, 0, f"; the host's wait for a processor explains {sum(t > 2 and wait >= t - 2 for t, wait in took)}")
PY
