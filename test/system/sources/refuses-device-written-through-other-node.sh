#!/usr/bin/env bash
# N664: I11, I12 (publish refuses input that is open in QEMU or changes; "dd is noticed if it writes during the publish"). A block device is published while
# (a) dd writes to one of its partitions, or (b) QEMU writes to it on the host, and publish has a device node of its own, as `docker run --device` makes.
# Both exit 0, and bind a disk that never existed: its start from before the writes, and its end from after.
# The cause: guard (internal/image/source/writers.go) takes the locks and times of the one device node. A device with no file behind it has no other witness.
# A loop device whose file is deleted stands in for a disk or a logical volume.
# CONTROL=1 writes through the node that is published.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); node(0); until(lambda: status("n0"))
M = 1 << 20; sh("head -c 768M /dev/urandom >back"); dev = sp.check_output(["bash", "-c", "loop_device -P back"], text=True).strip()
held = os.open(dev, os.O_RDONLY); sh(f"rm back; addpart {dev} 1 2048 {767 * 2048}")
sh(f"mkdir dev; mount -t tmpfs none dev; cp -a {dev} dev/disk"); until(lambda: os.path.exists(dev + "p1"))
def read_so_far(p): return int(open(f"/proc/{p.pid}/io").read().split()[1])
def dd(at): sh(f"dd if=new of={dev if CONTROL else dev + 'p1'} bs=1M seek={at - (not CONTROL)} oflag=direct status=none")
def qemu(at): return sp.run(f"qemu-io -f raw -n -c 'write -s new {at}M 1M' {dev}", shell=True, capture_output=True).returncode
torn = []
for name, path, write in ("a", dev, dd), ("b", dev if CONTROL else "dev/disk", qemu):
    new = os.urandom(M); open("new", "wb").write(new); sh(f"blockdev --flushbufs {dev}")
    p = daemon(name, "publish", path, "--format", "raw", "--name", name, "--to", O)
    while read_so_far(p) < 400 * M: time.sleep(.002)
    p.send_signal(signal.SIGSTOP); excluded = write(1) or write(700); p.send_signal(signal.SIGCONT)
    if p.wait() or excluded: print(name, "excluded" if excluded else open(name + ".log").read().strip()); continue
    d = Disk(name, name, "n0"); first, last = (d.read(at * M, M)[1] == new for at in (1, 700))
    if last and not first: torn.append(f"({name}) exit 0, with the second write and without the first")
wrong("; ".join(torn)) if torn else right("nothing torn was published")
PY
