#!/usr/bin/env bash
# N1443: L3, L5 (only an unused disk is deleted). A guest connects while its disk's folder and /dev/shm take no change, and reads. The node is killed, and starts
# before either is mended. The disk is then refused and loaded again, which must not end its doubt.
# CONTROL=1 mends the folder before the start.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
mounts = []
os.environ["SWARMBOOT_DATA"] = "n0"
def start(): p = node(0); until(lambda: status("n0")); return p
def mend():
    while mounts: sh("umount -l " + mounts.pop())
sh("mount -t tmpfs -o ro none /dev/shm")
lone_origin(); image("a", 8); n = start()
path = json.loads(sb("attach", "a", "--vm", "v", "--json").stdout)["socket"]
sh("mount --bind n0/vms/v n0/vms/v; mount -o remount,bind,ro n0/vms/v"); mounts.append(W + "/n0/vms/v")
guest = Disk.__new__(Disk); guest.connect(path); assert guest.read(0, 4096)[0] == 0
n.kill(); n.wait()
if CONTROL: mend()
n = start(); time.sleep(1); mend(); time.sleep(3)  # the node tries a refused disk again on a timer
r = attempt("detach", "v")
if not os.path.exists("n0/vms/v"): wrong("the guest runs, and a plain detach has deleted its disk")
right("the guest has its disk: " + r.stderr.strip())
PY
