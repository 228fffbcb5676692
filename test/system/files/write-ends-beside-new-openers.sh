#!/usr/bin/env bash
# N2463: a write through the socket hung until the file was closed, if a new process read the file through the cache at that moment.
# Cause: the newcomer's lease replaced the one that had just been recalled, and the server missed that recall. CONTROL=1 has no newcomers.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
nice python3 -c '
import mmap, os, sys
def look():
    with open("fs.raw", "rb") as file, mmap.mmap(file.fileno(), 4096, prot=mmap.PROT_READ) as pages: pages[0]
kept = open("fs.raw", "rb"); look(); open("opened", "w")
os.fork(); os.fork()
while sys.argv[1] == "0" and os.path.exists("opened"):
    if os.fork() == 0: look(); os._exit(0)
    os.wait()' "$CONTROL" & readers=$!
await 60 test -e opened || broken readers
for ((end = SECONDS + 10; SECONDS < end;)); do
	yes $'write -q 0 4k\nsleep 2' | head -n 40 | timeout 60 qemu-io -f raw "$URI" >/dev/null || { rm opened; wrong "a write hangs"; }
done
rm opened; wait $readers
right "every write has returned"
