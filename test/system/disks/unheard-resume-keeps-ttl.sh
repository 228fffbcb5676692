#!/usr/bin/env bash
# N1424: hosts, A disk's life (a kept disk whose resume fails stays as it was). Two disks are kept for 30 days, and resumed with a shorter --ttl. The node is killed,
# and its next run cannot know that the commands heard its answer. The clean-up's `detach` of one, or that time for the other, must keep each for 30 days again.
# CONTROL=1 gives the resumes no --ttl.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
os.environ["SWARMBOOT_DATA"] = "n0"
lone_origin(); image("a", 8); n = node(0); until(lambda: status("n0"))
for vm, ttl in ("cleaned", "1h"), ("left", "5s"):
    sb("attach", "a", "--vm", vm); sb("detach", vm, "--keep", "--ttl", "720h"); sb("attach", "a", "--vm", vm, "--resume", *([] if CONTROL else ["--ttl", ttl]))
n.kill(); n.wait(); assert os.path.exists("n0/vms/left"), "it expired before the kill"
n = node(0); until(lambda: status("n0")); sb("detach", "cleaned"); time.sleep(7)  # a time in which the disk must not expire
left = {v["vm"]: v["ttl_seconds"] / 3600 for v in status("n0")["vms"]}
if left != {"cleaned": 720, "left": 720}: wrong(f"the disks and their hours are {left}")
right("both disks have their 30 days")
PY
