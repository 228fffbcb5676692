#!/usr/bin/env bash
# N1847, promise 1: a program keeps a --file open, and reads it with sendfile. It gets the old bytes after a flushed write through the socket.
# Cause: without O_DIRECT, the kernel splices from the page cache, whatever the server has asked for. CONTROL=1 writes through the file.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
node 1
"$SB" attach rc1 --vm vm --data n1 --file fs.raw --json >disk.json || broken attach
target=$(jq -r .uri disk.json); [ "$CONTROL" = 0 ] || target=fs.raw
python3 -c '
import os, subprocess, sys
disk, (out, into) = os.open("fs.raw", os.O_RDONLY), os.pipe()
def send(): return os.read(out, os.sendfile(into, disk, 0, 4096))
send()
subprocess.run(["qemu-io", "-f", "raw", "-c", "write -q -f -P 7 0 4k", sys.argv[1]], check=True)
got = send(); assert os.pread(disk, 4096, 0) == b"\7" * 4096
exit(0 if got == b"\7" * 4096 else 3)' "$target"; code=$?
[ $code != 3 ] || wrong "sendfile gave the bytes from before a flushed write"
[ $code = 0 ] || broken reader
right "sendfile gave the write"
