#!/bin/bash
# N1841: a --file gets an owner and a mode, as from libvirt. After its server has been replaced, it has the first ones again.
# Cause: only the server's memory had them (internal/node/diskpath/file.go). CONTROL=1 kills nothing.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
ip link set lo up || exit 2
PORT=7400
# shellcheck source=test/system/lib/farm.bash
. "$(dirname "$0")/../lib/farm.bash"
farm "$A"; origin A; pub rc1
node 1; server() { pgrep --ns $$ --nslist net -f "^swarmboot serve-files"; }
trap '{ "$SB" detach vm --data n1 --force; cleanup; } >/dev/null 2>&1' EXIT
"$SB" attach rc1 --vm vm --data n1 --file fs.raw --json >disk.json || broken attach
{ chown 1234:1234 fs.raw && chmod 640 fs.raw; } || broken chown
[ "$CONTROL" = 1 ] || kill -9 "$(server)" || broken "no server"
got=$(stat --cached=never -c '%u:%g %a' fs.raw)
[ "$got" = "1234:1234 640" ] || wrong "the file has $got"
right "the file has its owner and mode"
