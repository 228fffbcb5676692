#!/usr/bin/env bash
# X172, promise 1: a --file was mounted by 0.5.0. After the upgrade, a program that has it open still misses writes through the socket.
# Cause: the file keeps its old server, which has the kernel cache pages and takes no lease. CONTROL=1 mounts it with the new program.
# Open bug.
. "${LIB:?}/preamble.bash"
release 88dce62a; [ "$CONTROL" = 0 ] || OLD=$SB
farm $A; origin A; pub rc1; BIN=$OLD node 1
NEW=$SB SB=$OLD; . "$LIB/file.bash"; SB=$NEW
stop 1; node 1
python3 -c '
import mmap, os, subprocess, sys
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ); before = pages[:]
subprocess.run(["qemu-io", "-f", "raw", "-c", "write -q -f -P 7 0 4k", sys.argv[1]], check=True)
exit(3 if pages[:] == before else 0)' "$URI"; code=$?
[ $code != 3 ] || wrong "the mapping has the bytes from before a flushed write"
[ $code = 0 ] || broken reader
right "the mapping has the write"
