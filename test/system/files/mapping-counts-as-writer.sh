#!/usr/bin/env bash
# X115: a program that stored to a mapped --file kept no other writer out, and could itself write beside another.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
python3 - <<'END' || wrong "see above"
import mmap, os, subprocess, time
def other_writes(): return subprocess.call("echo other | dd of=fs.raw bs=4k seek=9 conv=notrunc status=none", shell=True) == 0
with open("fs.raw", "r+b") as file, mmap.mmap(file.fileno(), 4096) as pages:
    assert other_writes()
    pages[:4] = b"late"
    try: pages.flush(); exit("a store was taken after another's write")
    except OSError: pass
    assert subprocess.check_output("dd if=fs.raw iflag=direct count=1 status=none".split())[:4] != b"late", "the refused store is on the disk"
    end = time.time() + 60
    while pages[:4] == b"late": assert time.time() < end, "the refused store stays in the cache"
    assert os.pread(file.fileno(), 4, 0) != b"late"
with open("fs.raw", "r+b") as file, mmap.mmap(file.fileno(), 4096) as pages:
    pages[:5] = b"first"; pages.flush()
    assert not other_writes(), "a write was taken after another's store"
END
right "the file has one writer"
