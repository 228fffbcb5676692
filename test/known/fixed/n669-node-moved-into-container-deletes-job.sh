#!/bin/bash
# W2, L7 (a disk lasts over node restarts, and is deleted only as its life says). The node is stopped cleanly, and comes back on the same folder in a PID namespace
# of its own, as in a container or under systemd's PrivatePIDs=. It must keep the disk of a `run` job that is still running.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 restarts the node as it was.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
def start(*prefix):
    p = daemon("n", "node", "--listen", "127.0.0.1:23200", "--data", "n", "--memory", "128MiB", "--no-keep-awake", prefix=prefix); until(lambda: status("n")); return p
n = start()
job = daemon("job", "run", "a", "--vm", "job", "--data", "n", "--", "sh", "-c", 'qemu-io -f raw -c "write 0 4k" "$SWARMBOOT_URI" >/dev/null && touch wrote; sleep 60')
until(lambda: os.path.exists("wrote")); n.terminate(); n.wait()
start(*(() if CONTROL else ("unshare", "--pid", "--mount-proc", "--kill-child"))); time.sleep(3); assert job.poll() is None
finish(0, "the job has its disk") if os.path.exists("n/vms/job") else finish(1, "WRONG: the job runs, and its disk is deleted: " + sp.getoutput("grep 'job has ended' n.log"))
PY
