#!/usr/bin/env bash
# N402: Promise 4. The disk of one origin hangs, with four fifths of the image in its page cache, so it goes on sending most pieces and all pongs.
# Six guests on 30 hosts read 5 MB/s each, with at most 16 reads of 256 KiB in flight.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
import glob
def sick(d, size):  # a file system whose device hangs while the returned process is stopped
    sh(f"mkdir -p {d} {d}.fuse; truncate -s {size} {d}.img; mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 {d}.img")
    kit = sp.Popen(["nbdkit", "-f", "-U", d + ".sock", "file", d + ".img"], stderr=sp.DEVNULL); until(lambda: os.path.exists(d + ".sock"))
    sp.Popen(["nbdfuse", d + ".fuse/d", "--unix", d + ".sock"], stderr=sp.DEVNULL); until(lambda: os.path.exists(d + ".fuse/d"))
    sh(f"mount -o loop {d}.fuse/d {d}; losetup --direct-io=on $(findmnt -no SOURCE {d})")
    return kit
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23130,127.0.0.1:23131"
kit = sick("s0", "700M"); sh("rmdir s0/lost+found")
origin(0); origin(1); until(lambda: attempt("images", "--check").returncode == 0); image("rc1", 256)
for i in range(30): node(i, "--background-rate", "1kB/s", rack=f"r{i % 3}", memory="256MiB")
until(lambda: all(status(f"n{i}").get("members") == 30 for i in range(30)))
sh("sync -f s0")
for f in glob.glob("s0/packs/*.pack"):
    fd = os.open(f, os.O_RDONLY); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
    for at in range(0, os.path.getsize(f), 1 << 20):
        if random.randrange(100) < 80: os.pread(fd, 1 << 20, at)
    os.close(fd)
if not CONTROL: kit.send_signal(signal.SIGSTOP)
judge(*load(own_orders([Disk("rc1", "vm", f"n{i}") for i in range(6)], 256), 8, rate=5e6))
PY
