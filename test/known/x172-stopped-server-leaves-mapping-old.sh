#!/bin/bash
# X172, promise 1: while a file's server is stopped, a mapping misses a write through the socket.
# Cause: only the server can have the pages dropped, and the write waits 5 s for it. CONTROL=1 leaves the server running.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
{ ip link set lo up && mount -t tmpfs shm /dev/shm; } || exit 2
PORT=7400
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/farm.bash"
farm $A; origin A; pub rc1; node 1
. "$SRC/test/known/file.bash"
python3 - "$URI" "$(server)" <<'END'
import mmap, os, signal, subprocess, sys
pages, server = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ), int(sys.argv[2])
before = pages[:]
if os.environ.get("CONTROL") != "1": os.kill(server, signal.SIGSTOP)
failed = subprocess.call(["qemu-io", "-f", "raw", "-c", "write -q -f -P 7 0 4k", sys.argv[1]])
old = pages[:] == before
os.kill(server, signal.SIGCONT)
exit(1 if failed else 3 if old else 0)
END
case $? in 0) right "the mapping has the write" ;; 3) wrong "the mapping has the bytes from before a flushed write" ;; *) broken reader ;; esac
