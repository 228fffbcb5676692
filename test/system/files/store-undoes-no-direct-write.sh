#!/usr/bin/env bash
# N2941: a write with O_DIRECT was undone if another process stored to the same page of a mapping meanwhile.
# Cause: the kernel reads the page during the write, and later writes it back whole. CONTROL=1 stores to another page.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
python3 - <<'END'; code=$?
import mmap, os
file, direct = os.open("fs.raw", os.O_RDWR), os.open("fs.raw", os.O_RDWR | os.O_DIRECT)
pages, sector, parent = mmap.mmap(file, 8192), mmap.mmap(-1, 512), os.getpid()
if not os.fork():
    while os.getppid() == parent: pages[3000 + 4096 * int(os.environ["CONTROL"])] ^= 1; pages.flush()
    os._exit(0)
for turn in range(5000):
    sector[:] = bytes([turn % 256]) * 512
    os.pwrite(direct, sector, 0)
    if os.pread(file, 512, 0) != sector[:]: exit(3)
END
[ $code != 3 ] || wrong "a direct write has been undone"
[ $code = 0 ] || broken writer
right "every direct write has stayed"
