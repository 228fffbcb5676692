#!/usr/bin/env bash
# N2172, docs/hypervisors.md: a writer keeps others out until it closes the file.
# While one process had a --file open for reading, others could not take turns at writing to it.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
write() { qemu-io -f raw -c "write -P $1 0 4k" "$2" >io.log 2>&1; }
mkfifo opened; (exec 3<fs.raw; echo >opened; exec sleep 300) & read -r <opened
for turn in 1 2 3 4; do write $turn fs.raw || wrong "writer $turn was refused: $(cat io.log)"; done
exec 4<>fs.raw; echo -n mine >&4 || wrong "the file was refused"
write 5 fs.raw 4>&- && wrong "a second program wrote beside the file's writer"
exec 4>&-; write 6 fs.raw || wrong "a writer that has closed the file keeps the disk: $(cat io.log)"
exec 4<>fs.raw; write 7 fs.raw 4>&- || wrong "a descriptor that has not written keeps a writer out: $(cat io.log)"
echo -n late >&4 && wrong "a descriptor that was open during another's write has written"
write 8 "$URI" && wrong "the socket took a write while the file was mounted"
right "the writers have taken turns"
