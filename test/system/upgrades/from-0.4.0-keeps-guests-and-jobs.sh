#!/usr/bin/env bash
# N1183: Guests and jobs keep running through an upgrade from 0.4.0, whose node is stopped once and killed once. Its idle guest keeps its disk and its role,
# and its `run` ends its job properly. This release's commands change nothing on the old node.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
NEW, OLD = SB, release("bd3661c")
def need(condition, otherwise): condition or wrong(otherwise)
def start(i): p = node(i); until(lambda: status(f"n{i}")); return p
SB = OLD
lone_origin(); image("a", 8)
for i, end in enumerate((signal.SIGTERM, signal.SIGKILL)):
    SB = OLD; data = os.environ["SWARMBOOT_DATA"] = f"n{i}"; n = start(i)
    guest = Disk("a", "v", data); assert guest.write(0, b"x" * 512) == 0; path = guest.s.getpeername(); sb("attach", "a", "--vm", "unused")
    jobs = {code: daemon("job", "run", "a", "--vm", f"job{code}", "--keep-on-failure", "--", "sh", "-c",
        f"touch began{i}{code}; for _ in $(seq 2000); do [ -e end{i} ] && break; sleep .1; done; exit {code}") for code in (0, 3)}
    until(lambda: all(os.path.exists(f"began{i}{code}") for code in jobs)); SB = NEW
    early = attempt("detach", "unused"); need(early.returncode == 75 and "another release" in early.stderr, f"the old node was given a command: {early}")
    n.send_signal(end); n.wait(); start(i)
    for vm in "v", "job0": need(attempt("detach", vm).returncode == 75, f"VM {vm} runs, and its disk is not in use")
    guest.connect(path); need(guest.read(0, 512) == (0, b"x" * 512) and guest.write(0, bytes(512)) == 0, "the guest cannot go on")
    guest.s.close(); sh(f"touch end{i}"); need([job.wait() for job in jobs.values()] == [0, 3], "a job has the wrong exit code")
    until(lambda: not any(d["clients"] for d in status(data)["vms"])); killed = end == signal.SIGKILL
    for vm in "v", "unused":
        need(attempt("detach", vm).returncode == (75 if killed else 0), f"after {end.name}, the doubt about {vm} is wrong"); sb("detach", vm, "--force")
    left = [(d["vm"], d["kept"]) for d in status(data)["vms"]]; need(left == [("job3", True)], f"the disks are {left}")
right("guests and jobs went on")
PY
