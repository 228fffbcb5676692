#!/usr/bin/env bash
# N428: Promise 5 (an acknowledged write survives the node's death; a restart cures a failed sync). On a nearly full btrfs (or ext4 with data=journal), the device
# fails one sync and recovers. The writes are still in memory, and a restart with more room saves them. Here the restart destroys them, and refuses the disk until they are given up.
# The cause was that File.Stored dropped the pages, which were the only copy.
# CONTROL=1 leaves the host its room.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 8)
sh("mkdir pool fs; mount -t tmpfs -o size=1100M tmpfs pool; truncate -s 1000M pool/dev; mkfs.btrfs -q -K pool/dev >/dev/null; mount -o loop,commit=120,nodiscard pool/dev fs")
def start(): return node_in("fs/n")
def flush(): d.ask(3, 0, 0); return d.reply()[0]
n = start(); d = Disk("a", "v", "fs/n"); assert d.write(0, b"1" * 65536) == 0 and flush() == 0; time.sleep(2)
sh("sync -f fs; fallocate -o 21M -l 131M pool/dev")  # the thin device has blocks for all metadata
n.send_signal(signal.SIGSTOP); sh("sync -f fs; mount -o remount,size=$(du -k pool/dev | cut -f1)k pool"); n.send_signal(signal.SIGCONT)
for _ in range(100):  # only now, or write-back could save them first; and until they land where the device has no blocks
    data = b"".join(os.urandom(1024) * 4 for _ in range(16)); assert d.write(0, data) == 0
    if flush(): break
else: broken("the device failed no sync")
n.kill(); n.wait(); d.s.close(); sh("mount -o remount,size=1100M pool")
if not CONTROL: sh("own fs; fallocate -l $(($(df -B1 --output=avail fs | tail -1) - 8000000)) fs/filler")
n = start(); sh("rm -f fs/filler; btrfs -q filesystem sync fs"); n.kill(); n.wait(); n = start()
r = attempt("attach", "a", "--vm", "v", "--resume", "--json", "--data", "fs/n")
if r.returncode: wrong("with room again, " + r.stderr)
d.s = socket.socket(socket.AF_UNIX); d.s.connect(json.loads(r.stdout)["socket"]); take(d.s, 18); d.s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0)); take(d.s, 10)
if d.read(0, len(data)) != (0, data): wrong("the writes are gone")
assert flush() == 0; sh("for f in $(find fs/n/vms -name '*.log'); do dd if=$f iflag=nocache count=0 status=none; done")
right("the disk is sound") if d.read(0, len(data)) == (0, data) else wrong("the writes were only in memory")
PY
