#!/usr/bin/env bash
# N846: R10, promise 4 (if the cache's disk is slow or fails, the node fetches pieces as if the cache lacked them). N424's set-up, with the image in a cache whose device hangs.
# The host has as many disks as its memory holds, and a modest guest's 16 reads of 256 KiB must be in time.
# CONTROL=1 leaves the device running.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
DISKS, ONE_WAY = int(os.environ.get("DISKS", 15)), os.environ.get("ONE_WAY", "60")
lone_origin(); image("a", 256); image("b", 4)
delayed(ONE_WAY)
sh("mkdir -p n0/cache fuse; truncate -s 600M dev; mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 dev")
kit = sp.Popen("exec nbdkit -f -U sock file dev", shell=True); procs.append(kit); until(lambda: os.path.exists("sock"))
procs.append(sp.Popen("exec nbdfuse fuse/d --unix sock", shell=True, stderr=sp.DEVNULL)); until(lambda: os.path.exists("fuse/d"))
sh("mount -o loop fuse/d n0/cache; losetup --direct-io=on $(findmnt -no SOURCE n0/cache)")
def start(via): p = node(0, "--origins", via, cache="500MiB", memory=os.environ.get("MEMORY", "192MiB")); until(lambda: status("n0")); return p
n = start(O); assert boot("a", "n0", range(0, 256 << 20, N), n=N) == 0; until(lambda: cached(0) >= 250); n.terminate(); n.wait()
start("127.0.0.1:23191"); time.sleep(5); sh("sync -f n0/cache; for f in n0/cache/*.seg; do dd if=$f iflag=nocache count=0 status=none; done")  # as after a night of other work
others = [None] * DISKS
def connect(i): others[i] = Disk("b", f"v{i}", "n0")
for k in range(0, DISKS, 8):
    some = [threading.Thread(target=connect, args=(i,)) for i in range(k, min(k + 8, DISKS))]; [t.start() for t in some]; [t.join() for t in some]
d = Disk("a", "modest", "n0"); d.read(0, 4096)
for other in others[:int(os.environ.get("STALLED", 8))]:
    other.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, 2 * N) * 64); time.sleep(.1)
if not CONTROL: kit.send_signal(signal.SIGSTOP)
time.sleep(2); took = []
for _ in range(3):
    start = time.time()
    for at in random.sample(range(0, 256 << 20, N), 16): d.ask(0, at, N)
    for _ in range(16): assert d.reply(N)[0] == 0
    took.append(round(time.time() - start, 2))
kit.send_signal(signal.SIGCONT); text = f"16 reads of 256 KiB took {took} s"
wrong(text) if max(took) > 2 else right(text)
PY
