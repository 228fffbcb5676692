#!/usr/bin/env bash
# N2172, docs/hypervisors.md: a writer keeps others out until it closes the file.
# While one process had a --file open for reading, others could not take turns at writing through the file and the disk's socket.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
write() { qemu-io -f raw -c "write -P $1 0 4k" "$2" >io.log 2>&1; }
unwritten() { "$SB" disks --data n1 --json | jq -e '[.. | .role? // empty] | length > 0 and all(. != "writer")'; }
mkfifo opened; (exec 3<fs.raw; echo >opened; exec sleep 300) & read -r <opened
for target in fs.raw "$URI" fs.raw "$URI"; do
	write 1 "$target" || wrong "$target was refused: $(cat io.log)"
	await 20 unwritten || wrong "a writer that has gone keeps the disk"
done
exec 4<>fs.raw; echo -n mine >&4 || wrong "the file was refused"
write 2 "$URI" && wrong "the socket took a write beside the file's writer"
exec 4>&-; await 20 unwritten || wrong "a writer that has closed the file keeps the disk"
exec 4<>fs.raw; write 3 "$URI" || wrong "the socket was refused: $(cat io.log)"
await 20 unwritten; echo -n late >&4 && wrong "a descriptor that was open during another's write has written"
right "the writers have taken turns"
