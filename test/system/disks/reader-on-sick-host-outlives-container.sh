#!/usr/bin/env bash
# N666: L3, L5 (only an unused disk is deleted). A guest connects while its disk's folder takes no change, and only reads. The node dies before the folder is mended,
# and comes back twice with a new /dev/shm, as in a container that has its own. The disk must stay.
# A kill on a sound host that keeps its /dev/shm must leave no doubt.
# CONTROL=1 keeps /dev/shm.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
mounts = []
def new_shm(): sh("mount -t tmpfs none /dev/shm")
def start(): p = node(0); until(lambda: status("n0")); return p
def restart(renew):
    global n; n.kill(); n.wait()
    while mounts: sh("umount -l " + mounts.pop())
    if renew: new_shm()
    n = start()
def hours_left(): return (datetime.fromisoformat(status("n0")["vms"][0]["expires"]).timestamp() - time.time()) / 3600
from datetime import datetime
new_shm()
lone_origin(); image("a", 8); n = start()
path = json.loads(sb("attach", "a", "--vm", "v", "--ttl", "1h", "--json", "--data", "n0").stdout)["socket"]; restart(False)
if hours_left() > 1: wrong("nobody has used the disk, and its time to live has not begun")
sh("mount --bind n0/vms/v n0/vms/v; mount -o remount,bind,ro n0/vms/v"); mounts.append(W + "/n0/vms/v")
guest = Disk.__new__(Disk); guest.connect(path)
for _ in range(2):
    restart(not CONTROL)
    if hours_left() < 7 * 24 or attempt("detach", "v", "--data", "n0").returncode != 75: wrong("the guest runs, and its disk is not in use")
right("the guest has its disk")
PY
