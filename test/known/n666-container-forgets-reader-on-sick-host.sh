#!/bin/bash
# L5 (--ttl deletes only an unused disk). A guest connects while its disk's folder takes no change, and only reads. The node dies before the folder is mended,
# and comes back with a new /dev/shm, as in a container that has its own. It takes the disk for unused since it was attached, and deletes it.
# Cause: a client that its disk's folder cannot take is noted only in /dev/shm (internal/node/clients/refuge.go).
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 keeps /dev/shm.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
def new_shm(): sh("mount -t tmpfs none /dev/shm")
new_shm(); origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8); n = node(0); until(lambda: status("n0"))
sb("attach", "a", "--vm", "v", "--ttl", "5s", "--data", "n0")
sh("mount --bind n0/vms/v n0/vms/v; mount -o remount,bind,ro n0/vms/v"); mounts.append(W + "/n0/vms/v")
s = socket.socket(socket.AF_UNIX); s.connect(json.loads(sb("vms", "--json", "--data", "n0").stdout)[0]["socket"]); take(s, 18)
time.sleep(6); n.kill(); n.wait(); sh("umount -l " + mounts.pop())
if not CONTROL: new_shm()
node(0); until(lambda: status("n0")); time.sleep(2)
finish(0, "the disk is there") if os.path.exists("n0/vms/v") else finish(1, "WRONG: the disk was deleted while its guest ran")
PY
