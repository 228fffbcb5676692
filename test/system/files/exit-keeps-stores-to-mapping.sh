#!/usr/bin/env bash
# N2250, promise 1: a program stores to a mapped --file, and exits while the node is paused. Some of its stores are lost.
# Cause: the kernel writes them back in the name of the exiting process, whose requests the file's server gave up.
# CONTROL=1 leaves the node running.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
exec 4<fs.raw
python3 -c '
import mmap, os, time
pages = mmap.mmap(os.open("fs.raw", os.O_RDWR), 0); pages[:]
for at in range(8192, len(pages), 8192): pages[at:at + 8] = b"a store."
open("stored", "w")
while not os.path.exists("go"): time.sleep(.05)
os._exit(0)' & writer=$!
await 30 test -e stored || broken "the writer"
[ "$CONTROL" = 1 ] || kill -STOP "${PID[1]}"
exiting() { ! grep -q VmSize "/proc/$writer/status"; }
touch go; await 30 exiting || broken "the writer's exit"
# The server has looked at the older requests by the time that it lets this killed reader go.
timeout --foreground -s KILL 1 dd iflag=direct count=1 status=none <&4 >/dev/null
kill -CONT "${PID[1]}"
wait $writer || broken "the writer's status"
python3 -c 'import os; os.fsync(4)' || wrong "a write-back has failed"
qemu-img convert -f raw "$URI" got || broken "the reading"
count=$(grep -aoF 'a store.' got | wc -l)
[ "$count" = 511 ] || wrong "the disk has $count of 511 stores"
right "the stores have reached the disk"
