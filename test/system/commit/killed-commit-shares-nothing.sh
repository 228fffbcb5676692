#!/usr/bin/env bash
# N880, promise 3: a `commit` that is killed may have shared the guest's writes.
# Cause: the image must be attachable before the command exits 0, so a kill can come between the two. A full pipe for its log holds it there.
# CONTROL=1 kills it before the origin has heard of it.
# Stated limit.
# docs/promises.md states it under "A commit that is killed may have published the disk".
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
qemu-io -f raw -c 'write -P 7 0 4k' "$("$SB" attach rc1 --vm vm)" >io.log || broken "the guest"
mkfifo log; exec 3<>log; dd if=/dev/zero of=log bs=4k oflag=nonblock 2>/dev/null # fills the pipe
[ "$CONTROL" != 1 ] || stop A
"$SB" commit vm --name debug >commit.log 2>log & PID[commit]=$!
[ "$CONTROL" = 1 ] || await 30 "$SB" inspect debug
kill -0 "${PID[commit]}" || [ "$CONTROL" = 1 ] || broken "the commit has ended"
SIG=KILL stop commit
[ "$CONTROL" != 1 ] || origin A
"$SB" run debug -- qemu-io -f raw -c 'read -P 7 0 4k' '{uri}' >peek.log 2>&1 && wrong "another guest reads the writes that a killed commit shared"
right "the killed commit shared nothing"
