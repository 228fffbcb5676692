#!/usr/bin/env bash
# N1130: L3, L5 (only an unused disk is deleted). A guest connects while the WHOLE data folder takes no change, and only reads. The node dies, the folder is mended, and
# the node comes back with a new /dev/shm. A plain `detach` must spare the disk. HOW=ext4, xfs or btrfs shuts that file system
# down and mounts it again instead.
# CONTROL=1 keeps /dev/shm.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
o = lone_origin(); image("a", 8)
def start(data, *prefix): return node_in(data, prefix=prefix)
import fcntl
HOW = os.environ.get("HOW", "immutable"); sh(f"truncate -s 400M fs.img; mkfs.{HOW.replace('immutable', 'ext4')} -q fs.img >/dev/null; mkdir fs; mount -o loop fs.img fs; mount -t tmpfs none /dev/shm")
n = start("fs/n"); path = json.loads(sb("attach", "a", "--vm", "v", "--json", "--data", "fs/n").stdout)["socket"]; sh("sync -f fs")
if HOW == "immutable": sp.run("chattr -R +i fs/n", shell=True, stderr=sp.DEVNULL)
else: sh("own fs"); fd = os.open("fs", os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 1)); os.close(fd)
guest = Disk.__new__(Disk); guest.connect(path); assert guest.read(0, 512)[0] == 0; n.kill(); n.wait()
sp.run("chattr -R -i fs/n" if HOW == "immutable" else "umount fs; mount -o loop fs.img fs", shell=True, stderr=sp.DEVNULL)
if not CONTROL: sh("mount -t tmpfs none /dev/shm")
n = start("fs/n"); code = attempt("detach", "v", "--data", "fs/n").returncode
right("the guest has its disk") if code == 75 else wrong(f"the guest runs, and detach exited {code}")
PY
