#!/bin/bash
# L12, O11 (N669, N1183): a restart of the node does not end a job. A job begins under 352526e, the node is upgraded on the host, and a second
# restart moves it into a container. The running job must keep its disk.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 upgrades straight into the container.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
o = origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
def start(data, *prefix):
    p = daemon("n", "node", "--listen", "127.0.0.1:23200", "--data", data, "--memory", "128MiB", "--no-keep-awake", prefix=prefix); until(lambda: status(data)); return p
OLD, NEW = third_release(), SB; SB = OLD; n = start("n")
job = sp.Popen([OLD, "run", "a", "--vm", "v", "--data", "n", "--", "sleep", "60"], stderr=sp.DEVNULL); procs.append(job); until(lambda: status("n")["vms"]); SB = NEW
if not CONTROL: n.terminate(); n.wait(); n = start("n")
n.terminate(); n.wait(); n = start("n", "unshare", "--pid", "--mount-proc", "--kill-child"); time.sleep(2); assert job.poll() is None
finish(*((0, "the job has its disk") if os.path.exists("n/vms/v") else (1, "WRONG: the job runs, and its disk has been deleted")))
PY
