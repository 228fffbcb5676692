#!/usr/bin/env bash
# X172, promise 1: a mapping that is read without pause has each write through the socket once that has returned, also after the
# file has got a new server. A write waits for a server that is stopped.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
timeout 200 python3 - "$URI" "$(file_server)" <<'END' || wrong "see above"
import mmap, os, signal, subprocess, sys, threading
pages, server = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 0, prot=mmap.PROT_READ), int(sys.argv[2])
def write(n): subprocess.run(["qemu-io", "-f", "raw", "-t", "writeback", "-c", f"write -q -P {n} 0 64k", sys.argv[1]], check=True, timeout=60)
def follow(numbers):
    for n in numbers:
        write(n)
        assert pages[0] == pages[65535] == n, f"the mapping lacks write {n}"
parent = os.getpid()
if not (reader := os.fork()):
    while os.getppid() == parent: pages[:65536]
    os._exit(0)
follow(range(1, 40))
os.kill(reader, signal.SIGKILL); os.wait()
os.kill(server, signal.SIGSTOP); threading.Timer(1, os.kill, (server, signal.SIGCONT)).start()
follow([40, 41, 42])
os.kill(server, signal.SIGKILL)
follow([43, 44, 45])
END
right "the mapping has had every write"
