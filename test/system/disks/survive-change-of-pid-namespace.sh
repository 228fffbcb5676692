#!/bin/bash
# N669: Only an unused disk is deleted (also N841, N1129 and N1183). The node comes back twice in a PID namespace of its own, from which it sees neither
# a running job nor an idle guest. It must spare both disks, and refuse those that it cannot see, naming the cure. Back on the host, all must go on.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../lib/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"; os.environ["SWARMBOOT_DATA"] = "n"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
def start(*prefix):
    p = daemon("n", "node", "--listen", "127.0.0.1:23200", "--memory", "128MiB", "--no-keep-awake", prefix=prefix); until(lambda: status("n")); return p
def stop(): os.kill(int(sp.getoutput(f"cat /proc/{n.pid}/task/*/children 2>/dev/null") or n.pid), signal.SIGTERM); n.wait()
def need(right, wrong): right or finish(1, "WRONG: " + wrong)
n = start(); guest = Disk("a", "v", "n"); assert guest.write(0, b"x" * 512) == 0; path = guest.s.getpeername()
job = daemon("job", "run", "a", "--vm", "job", "--", "sh", "-c", "touch began; for _ in $(seq 2000); do [ -e end ] && break; sleep .1; done")
until(lambda: os.path.exists("began"))
for _ in range(2):
    stop(); n = start("unshare", "--pid", "--mount-proc", "--kill-child")
    for vm in "job", "v": need(sb("detach", vm, check=False).returncode == 75, f"VM {vm} runs, and its disk is not in use")
refused = sb("attach", "a", "--vm", "new", check=False)
need(refused.returncode == 1 and "--pid=host" in refused.stderr, f"an attach from out of sight gave {refused}")
try: guest.connect(path); need(False, "a guest that is out of sight is served")
except (EOFError, ConnectionError): until(lambda: "--pid=host" in open("n.log").read())
stop(); n = start()
need(str(os.getpid()) in sb("detach", "v", check=False).stderr, "the node does not know its guest again")
guest.connect(path); need(guest.read(0, 512) == (0, b"x" * 512) and guest.write(0, bytes(512)) == 0, "the guest cannot go on")
guest.s.close(); sh("touch end"); job.wait(); any(sb("detach", "v", check=False).returncode == 0 for _ in range(20))
need(not status("n")["vms"], "a disk has outlived its user"); finish(0, "each disk lasted as long as its user")
PY
