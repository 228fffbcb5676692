#!/usr/bin/env bash
# N663: I11 (publish refuses a file that a loop device has open for writing). The host has disk.raw loop-mounted, and has just written files into it.
# `publish` runs in a container, which has the folder as a volume under another path. It exits 0, and the name is bound for good to a dirty file system without those files.
# The cause: writableLoopDevice (internal/image/source/writers.go) finds a loop device's file by the path in /sys, and takes one that it cannot stat for another file.
# exposeMappedWrites learns from the refused file lease that the file is open for writing, and goes on.
# CONTROL=1 gives the volume the host's path.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); node(0); until(lambda: status("n0"))
sh("mkdir -p host/build in fs; truncate -s 64M host/build/disk.raw; mkfs.ext4 -q -E lazy_itable_init=0 host/build/disk.raw; mount $(loop_device host/build/disk.raw) fs")
sh("echo rc1 >fs/release")
volume, path = ("true", "host/build") if CONTROL else ("mount --bind host/build in && mount -t tmpfs none host", "in")
r = sp.run(["unshare", "-m", "sh", "-c", f'{volume} && exec "$@"', "-", SB, "publish", path + "/disk.raw", "--format", "raw", "--name", "rc1", "--to", O], capture_output=True, text=True)
if r.returncode: (right if "can be written through" in r.stderr or "open for writing" in r.stderr else broken)("refused: " + r.stderr.strip())
sh(f"qemu-img convert -f raw -O raw '{sb('attach', 'rc1', '--vm', 'vm', '--data', 'n0').stdout.strip()}' got.raw")
sp.run("e2fsck -fy got.raw", shell=True, capture_output=True)
wrong("a mounted image was published. After a check of the file system, a guest's /release is: " + sp.getoutput("debugfs -R 'cat /release' got.raw 2>&1 | tail -n 1"))
PY
