#!/usr/bin/env bash
# N2613: docs/settings.md lets a farm hold 250,000 names. On a farm that kept some months of 80 GB releases, every plain publish
# failed, even of 1 MiB, and so did each repeat: the guess of its parent read the whole index of every release, inside a call of 10 s.
# To save time, one image is really published, with as many tiny pieces as 80 GB has. The others are added to the stopped store in the
# format of docs/formats/store.md, and differ from it only in their size. The origin gets at most 8 cores.
# CONTROL=1 has 20 releases in place of 2,000.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
import fcntl, glob, hashlib
RELEASES = 20 if CONTROL else 2000
farm("127.0.0.1:7000"); os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:8])
PIECES, STEP = 1300000, 5 * 4096  # four blocks of zeros end a piece
p = daemon("big", "publish", "-", "--format", "raw", "--name", "big", "--size", str(PIECES * STEP), "--codec", "lz4", "--store", "s", "--origins", "none", stdin=sp.PIPE)
fcntl.fcntl(p.stdin, fcntl.F_SETPIPE_SZ, 1 << 20); chunk = bytearray(50 * STEP); words = memoryview(chunk).cast("Q")
for first in range(0, PIECES, 50):
    for i in range(50): words[i * STEP // 8 + 75] = first + i + 1
    p.stdin.write(chunk)
p.stdin.close(); p.wait() == 0 or broken(open("big.log").read())
record = json.load(open("s/images/big.json"))["record"]; digest, root = bytes.fromhex(record["digest"]), None
for path in glob.glob("s/packs/*.pack"):
    pack = open(path, "rb").read(); row = pack.rfind(digest)
    if row >= 0: at, size = struct.unpack_from(">II", pack, row + 48); root = pack[at:at + size]
root and hashlib.sha256(root).digest() == digest or broken("no root page")
def varint(n): return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
data = rows = b""
for n in range(1, RELEASES):
    size = record["size"] + n * 4096; page = root[:3] + varint(size) + root[3 + len(varint(record["size"])):]; name = hashlib.sha256(page).digest()
    rows += name + bytes(16) + struct.pack(">II", len(data), len(page)); data += page
    body = json.dumps({**record, "name": f"rc{n}", "digest": name.hex(), "size": size, "seq": n + 1, "parent": record["digest"]}, separators=(",", ":"))
    open(f"s/images/rc{n}.json", "w").write('{"version":1,"record":%s,"sha256":"%s"}\n' % (body, hashlib.sha256(body.encode()).hexdigest()))
open(f"s/packs/{time.time_ns():016x}-aaaaaaaaaaaaaaaa.pack", "wb").write(data + rows + struct.pack(">I", RELEASES - 1) + b"swbpack1")
daemon("origin", "origin", "--listen", "127.0.0.1:7000", "--store", "s")
until(lambda: attempt("images").stdout.count(" safe") == RELEASES, 60)
open("small.raw", "wb").write(os.urandom(1 << 20)); tries = []
for _ in range(2):
    began = time.time(); r = attempt("publish", "small.raw", "--format", "raw", "--name", "small"); tries.append(f"exit {r.returncode} after {time.time() - began:.0f} s")
    if r.returncode == 0: right(*tries)
wrong(f"beside {RELEASES} releases, a publish of 1 MiB and its repeat gave {', '.join(tries)}:", r.stderr.splitlines()[-1])
PY
