#!/usr/bin/env bash
# X172, promise 1: a --file had lost both its processes. A write through the socket returned, though a child of the file's opener still had it mapped.
# Cause: the write waited only for the processes that had opened the file.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
child=$(python3 -c '
import mmap, os, time
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ); pages[0]
if child := os.fork(): print(child); exit()
os.close(1)
while os.path.exists("k"): time.sleep(.1)') || broken "the reader"
kill_both
exits 0 attach rc1 --vm vm --data n1 --file fs.raw --resume
timeout 200 qemu-io -f raw -c 'write -q -f -P 7 0 4k' "$URI" & writer=$!
await 60 sh -c "grep -q 'a write waits' n1.log || ! kill -0 $writer"
kill -0 $writer 2>/dev/null || wrong "a write has returned, though the child's mapping lacks it"
kill "$child"; wait $writer || wrong "the write did not return once the dead file was closed"
qemu-io -r -f raw -c 'read -q -P 7 0 4k' fs.raw || wrong "the new file lacks the write"
right "the write has waited for the child"
