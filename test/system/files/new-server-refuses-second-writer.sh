#!/usr/bin/env bash
# N1846, docs/hosts.md: only one process at a time may write to a disk. A guest writes to its --file, and the file's server is replaced.
# Another program can then write through the socket, after which the guest's own writes fail.
# Cause: the node counted the new server as a writer only from the guest's next write on. CONTROL=1 kills nothing.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
node 1
"$SB" attach rc1 --vm vm --data n1 --file fs.raw --json >disk.json || broken attach
{ exec 5<>fs.raw && echo mine >&5; } || broken "the guest's write"
[ "$CONTROL" = 1 ] || kill -9 "$(file_server)" || broken "no server"
head -c 1 <&5 >got || broken "the guest's read"
qemu-io -f raw -c 'write -q 0 4k' "$(jq -r .uri disk.json)" 5<&- && wrong "a second program wrote to the guest's disk"
echo more >&5 || wrong "the guest cannot write"
right "the guest is the only writer"
