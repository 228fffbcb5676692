#!/usr/bin/env bash
# N2562, promise 1: a disk's folder was replaced by a whole copy while its file was mapped, and that file's server was stopped.
# The mapping then missed a write through the socket. Cause: the copy lacked the lease. CONTROL=1 restores nothing.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
stop 1; cp -a n1/vms/vm .; node 1
coproc READER { exec python3 -uc '
import mmap, os, sys
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ)
for _ in sys.stdin: print(pages[:8].hex())'; }
look() { echo >&"${READER[1]}"; read -rt 60 got <&"${READER[0]}" || broken reader; }
look; before=$got
old=$(file_server); kill -STOP "$old"; stop 1
[ "$CONTROL" = 1 ] || { rm -r n1/vms/vm; mv vm n1/vms; }
node 1
qemu-io -f raw -c 'write -q -f -P 7 0 4k' "$URI" & writer=$!
await 60 sh -c "grep -q 'a write waits' n1.log || ! kill -0 $writer"
kill -0 $writer 2>/dev/null && kill -CONT "$old"
wait $writer || broken write
look; [ "$got" != "$before" ] || wrong "the mapping has the bytes from before a flushed write"
right "the mapping has the write"
