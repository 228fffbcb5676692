#!/usr/bin/env bash
# N667: I4, I11 (publish reads a block device; a name can never be given to other bytes). A device is published as rc1. Its partition is then mounted, changed and unmounted,
# and the device is published as rc2. That exits 0 with rc1's digest. All that it takes is an idle process with the device open, as `qemu-nbd --connect` always has.
# The cause: openFile (internal/image/source/input.go) reads a device through the page cache. The whole device's pages, which the first publish left there,
# know nothing of writes to a partition or to the file behind a loop device, and the kernel drops them only at the last close.
# CONTROL=1 leaves out the idle process.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
def publish(path, name): return sb("publish", path, "--format", "raw", "--name", name, "--store", "s").stdout.strip()
sh("truncate -s 64M disk.raw; mkdir fs"); dev = sp.check_output(["bash", "-c", "loop_device -P disk.raw"], text=True).strip()
sh(f"addpart {dev} 1 2048 {63 * 2048}"); until(lambda: os.path.exists(dev + "p1")); sh(f"mkfs.ext4 -q {dev}p1")
holder = sp.Popen(["sleep", "60"], stdin=open("/dev/null" if CONTROL else dev)); got = []
for name in "rc1", "rc2":
    sh(f"mount {dev}p1 fs && echo {name} >fs/release && umount fs && sync disk.raw"); got.append(publish(dev, name))
holder.kill(); holder.wait(); sh(f"rm /sys/block/{dev[5:]}; losetup -d {dev}")
want = publish("disk.raw", "file")
right("rc2 has the device's bytes") if got[1] == want else wrong(f"rc2 is {got[1][:12]}, rc1 is {got[0][:12]}, and the device holds {want[:12]}")
PY
