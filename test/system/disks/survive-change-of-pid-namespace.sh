#!/usr/bin/env bash
# N669: Only an unused disk is deleted (also N841, N1129 and N1183). The node comes back twice in a PID namespace of its own, from which it sees neither
# a running job nor an idle guest. It must spare both disks, and refuse those that it cannot see, naming the cure. Back on the host, all must go on.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
os.environ["SWARMBOOT_DATA"] = "n"
lone_origin(); image("a", 8)
def start(*prefix):
    p = daemon("n", "node", "--listen", "127.0.0.1:23200", "--memory", "128MiB", "--no-keep-awake", prefix=prefix); until(lambda: status("n")); return p
def stop(): os.kill(int(sp.getoutput(f"cat /proc/{n.pid}/task/*/children 2>/dev/null") or n.pid), signal.SIGTERM); n.wait()
def need(condition, otherwise): condition or wrong(otherwise)
n = start(); guest = Disk("a", "v", "n"); assert guest.write(0, b"x" * 512) == 0; path = guest.s.getpeername()
job = daemon("job", "run", "a", "--vm", "job", "--", "sh", "-c", "touch began; for _ in $(seq 2000); do [ -e end ] && break; sleep .1; done")
until(lambda: os.path.exists("began"))
for _ in range(2):
    stop(); n = start("unshare", "--pid", "--mount-proc", "--kill-child")
    for vm in "job", "v": need(attempt("detach", vm).returncode == 75, f"VM {vm} runs, and its disk is not in use")
refused = attempt("attach", "a", "--vm", "new")
need(refused.returncode == 1 and "--pid=host" in refused.stderr, f"an attach from out of sight gave {refused}")
try: guest.connect(path); need(False, "a guest that is out of sight is served")
except (EOFError, ConnectionError): until(lambda: "--pid=host" in open("n.log").read())
stop(); n = start()
need(str(os.getpid()) in attempt("detach", "v").stderr, "the node does not know its guest again")
guest.connect(path); need(guest.read(0, 512) == (0, b"x" * 512) and guest.write(0, bytes(512)) == 0, "the guest cannot go on")
guest.s.close(); sh("touch end"); job.wait(); any(attempt("detach", "v").returncode == 0 for _ in range(20))
need(not status("n")["vms"], "a disk has outlived its user"); right("each disk lasted as long as its user")
PY
