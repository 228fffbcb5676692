#!/bin/bash
# N1846, docs/hosts.md: only one process at a time may write to a disk. A guest writes to its --file, and the file's server is replaced.
# Another program can then write through the socket, after which the guest's own writes fail.
# Cause: the node counted the new server as a writer only from the guest's next write on. CONTROL=1 kills nothing.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
ip link set lo up || exit 2
PORT=7400
# shellcheck source=test/system/lib/farm.bash
. "$(dirname "$0")/../lib/farm.bash"
farm "$A"; origin A; pub rc1
node 1; server() { pgrep --ns $$ --nslist net -f "^swarmboot serve-files"; }
trap '{ "$SB" detach vm --data n1 --force; cleanup; } >/dev/null 2>&1' EXIT
"$SB" attach rc1 --vm vm --data n1 --file fs.raw --json >disk.json || broken attach
{ exec 5<>fs.raw && echo mine >&5; } || broken "the guest's write"
[ "$CONTROL" = 1 ] || kill -9 "$(server)" || broken "no server"
head -c 1 <&5 >got || broken "the guest's read"
qemu-io -f raw -c 'write -q 0 4k' "$(jq -r .uri disk.json)" 5<&- && wrong "a second program wrote to the guest's disk"
echo more >&5 || wrong "the guest cannot write"
right "the guest is the only writer"
