#!/usr/bin/env bash
# X172, promise 1: a program has mapped a --file, and has read its start. It still sees the old bytes after a flushed write through the socket.
# Cause: the kernel asks the file's server nothing once a page is mapped. CONTROL=1 writes through the file.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1; node 1
target=$("$SB" attach rc1 --vm vm --data n1 --file disk.raw --json | jq -er .uri) || broken attach
[ "$CONTROL" = 0 ] || target=disk.raw
python3 -c '
import mmap, os, subprocess, sys
pages = mmap.mmap(os.open("disk.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ); before = pages[:]
subprocess.run(["qemu-io", "-f", "raw", "-c", "write -q -f -P 7 0 4k", sys.argv[1]], check=True)
exit(3 if pages[:] == before else 0)' "$target"; code=$?
"$SB" detach vm --data n1 --force
[ $code != 3 ] || wrong "the mapping has the bytes from before a flushed write"
[ $code = 0 ] || broken reader
right "the mapping has the write"
