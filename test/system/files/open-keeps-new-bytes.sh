#!/usr/bin/env bash
# N1506: R1, H10: a guest reads its own writes, also through `--file`.
# With no fault at all, a program reads the old bytes after its write has returned, while a second program opens the file and stores
# to other pages through mmap. The node has the new bytes, and the old ones stay in the page cache. An ordinary file never does this.
# Cause: file.Open (internal/diskfile/file.go) never sets FOPEN_KEEP_CACHE, so every open drops the pages of others' writes that are under
# way, and a read refills them before the write has landed. With CONTROL=1 the second program opens the file only once.
. "${LIB:?}/preamble.bash"
name_origins $A; origin A; SIZE=8M pub base; MEMORY=256MiB node 1

cat >use.py <<'END'
import mmap, os, sys, time
path, end, N = sys.argv[1], time.time() + int(sys.argv[2]), 16384
own, other = os.open(path, os.O_RDWR), os.open(path, os.O_RDWR)
if not (child := os.fork()):
    while time.time() < end:
        if os.environ.get("CONTROL") != "1":
            os.close(os.open(path, os.O_RDONLY))  # a second writer's open would be refused
        with mmap.mmap(other, 2 * N) as pages:
            pages[N:] = os.urandom(N)
    os._exit(0)
count, wrong = 0, False
while time.time() < end and not wrong:
    count += 1
    data = count.to_bytes(8, "big") * (N // 8)
    assert os.pwrite(own, data, 0) == N
    wrong = (got := os.pread(own, N, 0)) != data
os.kill(child, 9)
assert os.wait()[1] in (0, 9), "the second program has failed"
if wrong:
    print(f"after write {count} had returned, its four pages read as those of writes", [int.from_bytes(got[at:at + 8], "big") for at in range(0, N, 4096)])
END
cp base.raw ordinary.raw
[ -z "$(python3 use.py ordinary.raw 2)" ] || exit 2
"$SB" attach base --vm v --overlay-limit 64MiB --file disk.raw >/dev/null || exit 2
seen=$(python3 use.py disk.raw 15) || exit 2
[ -z "$seen" ] || wrong "$seen"
right "every write was read back"
