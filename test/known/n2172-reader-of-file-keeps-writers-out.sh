#!/bin/bash
# N2172, docs/hypervisors.md: a writer keeps others out until it closes the file.
# One process has a --file open for reading. Another writes to it, and ends. A third then cannot write through the disk's socket.
# Cause: the node counts the file's server as the writer for as long as anyone has the file open.
# CONTROL=1 leaves the reader out.
[ -n "${APART:-}" ] || APART=1 exec unshare --net --mount bash "$0" "$@"
{ ip link set lo up && mount -t tmpfs shm /dev/shm; } || exit 2
PORT=7400
. "$(dirname "$0")/farm.bash"
export SWARMBOOT_DATA=$W/n1
farm $A; origin A; pub rc1; node 1
uri=$("$SB" attach rc1 --vm vm --file fs --json | jq -r .uri)
[ "$CONTROL" = 1 ] || exec 3<fs
qemu-io -f raw -c 'write 0 4k' fs >io.log || broken "the first writer"
qemu-io -f raw -c 'write 0 4k' "$uri" >io.log 2>&1; code=$?
exec 3<&-; exits 0 detach vm --force
[ $code = 0 ] || wrong "the second writer was refused: $(cat io.log)"
right "both have written"
