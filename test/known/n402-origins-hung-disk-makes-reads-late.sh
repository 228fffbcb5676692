#!/bin/bash
# Runs alone.
# Shows only sometimes.
# B5, R3. The disk of one origin hangs, with four fifths of the image in its page cache. The other origin is sound and idle, no host has failed, and no link
# has a limit. Six guests on 30 hosts read 5 MB/s each, with at most 16 reads of 256 KiB in flight. Some reads of the first seconds take 2 to 3 s.
# Cause: the origin goes on sending cached pieces and pongs, so nobody suspects it, and it never refuses a piece that waits for its disk (a host's cache does
# after 200 ms). At the 400 ms deadline spareOrigin (internal/swarm/sched/queues.go) picks that same origin, and the sound one is asked only at 1.2 s, for an
# index page and again for a piece. 352526e has it too. Needs root, a loop device, nbdkit and nbdfuse.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
import select
def P(k, d): return type(d)(os.environ.get(k, d))
def sick(d, size, *filters):  # a file system whose device hangs while the returned process is stopped
    sh(f"mkdir -p {d} {d}.fuse; truncate -s {size} {d}.img; mkfs.ext4 -q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=0 {d}.img")
    kit = sp.Popen(["nbdkit", "-f", "-U", d + ".sock", "--filter=error", "file", d + ".img", "error=EIO", "error-pread-rate=100%", f"error-pread-file={W}/{d}.eio"], stderr=sp.DEVNULL); until(lambda: os.path.exists(d + ".sock"))
    fuse = sp.Popen(["nbdfuse", d + ".fuse/d", "--unix", d + ".sock"], stderr=sp.DEVNULL); until(lambda: os.path.exists(d + ".fuse/d"))
    sh(f"mount -o loop {d}.fuse/d {d}; losetup --direct-io=on $(findmnt -no SOURCE {d})")
    global cleanup; rest = cleanup
    def cleanup():
        kit.send_signal(signal.SIGCONT)
        for p in procs: p.kill()
        for p in procs: p.wait()
        sp.run(f"rm -f {d}.eio; umount {d}; for i in $(seq 50); do umount {d}.fuse && break; sleep .1; done", shell=True, stderr=sp.DEVNULL); kit.kill(); fuse.kill(); rest()
    return kit
def uncache(d): sh(f"sync -f {d}; for f in $(find {d} -name '*.pack'); do dd if=$f iflag=nocache count=0 status=none; done")
def load(disks, name, mb, seconds, rate=5, depth=16, n=N, same=False, burst=False, during=None):
    """Each guest begins up to `rate` MB/s of reads, with at most `depth` in flight. Returns (start, seconds) of each read."""
    took, t0, nap, want = [], time.time(), 0, open(name + ".raw", "rb")
    def guest(seed, d):
        fresh, asked, due = random.Random(0 if same else seed).sample(range(0, mb << 20, N), (mb << 20) // N), {}, t0
        while asked or fresh and time.time() < t0 + seconds:
            more = lambda: len(asked) < depth and fresh and time.time() < t0 + seconds
            while more() and time.time() >= due:
                for _ in range(depth - len(asked) if burst else 1):
                    if fresh: at = fresh.pop(); asked[at] = time.time(); d.ask(0, at, n); due = max(due, time.time() - .05) + n / rate / 1e6
            if not select.select([d.s], [], [], max(0, due - time.time()) if more() else 90 if asked else 0)[0]:
                if asked and time.time() - min(asked.values()) > 89: finish(1, "WRONG: a read had no answer in 90 s")
                continue
            err, at, data = d.reply(n); began = asked.pop(at); took.append((began - t0, time.time() - began))
            if err or data != os.pread(want.fileno(), n, at): finish(1, f"WRONG: the read at {at} failed ({err}) after {took[-1][1]:.1f} s, or gave other bytes")
    guests = [threading.Thread(target=guest, args=d) for d in enumerate(disks)]
    for t in guests: t.start()
    if during: threading.Thread(target=during, daemon=True).start()
    while any(t.is_alive() for t in guests): start = time.time(); time.sleep(.02); nap = max(nap, time.time() - start - .02)
    return took, nap
def judge(took, nap):
    late = sum(t > 2 for _, t in took); text = f"{late} of {len(took)} reads took over 2 s, and the worst {max(t for _, t in took):.2f} s (longest wait for a processor: {nap:.2f} s)"
    if os.environ.get("V"): print("worst by 2 s of start:", *(f"{max([t for s, t in took if s // 2 == k], default=0):.1f}" for k in range(int(max(took)[0] // 2) + 1)))
    if late and nap > .5: finish(2, "this machine is too busy to judge: " + text)
    finish(1, "WRONG: " + text) if late else finish(0, text)
os.environ.setdefault("B", "1")
os.environ.setdefault("SC", "80")
os.environ.setdefault("G", "6")
os.environ.setdefault("H", "30")
os.environ.setdefault("R", "3")
os.environ.setdefault("T", "8")
MB, H, G = P("MB", 256), P("H", 8), P("G", 2)
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23130,127.0.0.1:23131"
kit = sick("s0", "700M"); sh("rmdir s0/lost+found")
os_ = [origin(0), origin(1)]; until(lambda: sb("images", "--check", check=False).returncode == 0); image("rc1", MB)
for i in range(H): node(i, "--background-rate", "1kB/s", rack=f"r{i % P('R', 2)}", memory="256MiB")
until(lambda: all(status(f"n{i}").get("members") == H for i in range(H)))
uncache("s0")
if P("PART", 0): sh(f"for f in $(find s0 -name '*.pack'); do head -c $(( $(stat -c %s $f) * {P('PART', 0)} / 100 )) $f >/dev/null; done")
if P("SC", 0):
    import glob
    for f in glob.glob("s0/packs/*.pack"):
        fd = os.open(f, os.O_RDONLY); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
        for at in range(0, os.path.getsize(f), 1 << 20):
            if random.randrange(100) < P("SC", 0): os.pread(fd, 1 << 20, at)
        os.close(fd)
if not CONTROL:
    if P("EIO", 0): sh("touch s0.eio")
    else: kit.send_signal(signal.SIGSTOP)
disks = [Disk("rc1", "vm", f"n{i}") for i in range(G)]
def stutter():
    while P("STUT", 0.): time.sleep(P("STUT", 0.)); kit.send_signal(signal.SIGCONT); time.sleep(P("ON", .01)); kit.send_signal(signal.SIGSTOP)
judge(*load(disks, "rc1", MB, P("T", 15), depth=P("D", 16), burst=P("B", 0), n=P("SZ", N), rate=P("RATE", 5.), same=P("SAME", 0), during=stutter))
PY
