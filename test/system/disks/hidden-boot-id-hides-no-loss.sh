#!/usr/bin/env bash
# N842: Promise 5, W2, W4 ("So is one whose device has lost acknowledged writes since the host last started, however the node ended"). N1 and N290 are back for a node that
# cannot read the boot ID, as under systemd's ProcSubset=pid. The device loses an acknowledged write, and the node restarts. The guest's flush succeeds, and it reads
# older data with no error. The node logs no warning about its set-up. CASE=remount crashes the file system and mounts it again instead.
# Cause: the overlay ignores every watermark when the boot ID is "", and overlay.go turns on writeThrough (N421's fix) only for a hidden mounting.
# CONTROL=1 leaves /proc whole.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 8)
class Qemu:  # one process, which reconnects as with the forms that attach prints
    def __init__(q, path):
        q.p = sp.Popen(["qemu-io", "-t", "writeback", "--image-opts", f"driver=nbd,server.type=unix,server.path={path},reconnect-delay=5"], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.STDOUT, bufsize=0)
        procs.append(q.p); q.first = q.said()
    def said(q):
        text = b""
        while not text.endswith(b"qemu-io> "):
            if not __import__("select").select([q.p.stdout], [], [], 12)[0]: q.p.kill(); q.p.wait(); return "no answer in 12 s"
            if not (more := q.p.stdout.read(1)): break
            text += more
        return text.decode().removesuffix("qemu-io> ").split("\n")[0]
    def do(q, line):
        if q.p.poll() is not None: return "gone"
        q.p.stdin.write(line.encode() + b"\n"); return q.said()
import ctypes, fcntl, glob
sh("mkdir pool fs; mount -t tmpfs -o size=250M tmpfs pool; truncate -s 512M pool/dev; mkfs.xfs -q -K pool/dev; mount -o loop pool/dev fs")
HARDENED = () if CONTROL else ("unshare", "-m", "sh", "-c", 'mount -t proc -o subset=pid proc /proc && exec "$@"', "-")
def start(): return node_in("fs/n", prefix=HARDENED)
n = start(); g = Qemu(json.loads(sb("attach", "a", "--vm", "v", "--data", "fs/n", "--json").stdout)["socket"])
assert g.do("write -f -P 1 0 2M").startswith("wrote"); sh("sync -f fs"); assert g.do("write -P 2 0 2M").startswith("wrote")
if os.environ.get("CASE") == "remount":
    sh("own fs"); fd = os.open("fs", os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)); os.close(fd); n.kill(); n.wait(); sh("umount fs; mount -o loop pool/dev fs")
else:
    sh("fill pool")
    for name in glob.glob("fs/n/vms/v/overlay/*.log"):  # this stands for the kernel's own write-back, and for the pressure that later drops clean pages
        fd = os.open(name, os.O_RDONLY); ctypes.CDLL(None).sync_file_range(fd, ctypes.c_int64(0), ctypes.c_int64(0), 7); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED); os.close(fd)
    os.remove("pool/filler"); n.terminate(); n.wait()
start()
if "refused" in sb("vms", "--data", "fs/n").stdout: right("the disk is refused")
said = [g.do("write -f -P 3 3M 4k"), g.do("read -P 1 0 2M")]
if said[0].startswith("wrote") and said[1].startswith("read 2097152"): wrong("the guest has had no error, and reads 0x01 where its write of 0x02 was acknowledged. The log's warnings: " + sp.getoutput("grep WARN n.log"))
right(f"the guest gets {said}")
PY
