#!/bin/bash
# N1842, docs/hypervisors.md: the guest goes on if serve-files is killed. After a plain `kill`, or a crash, its file is gone.
# Cause: the server removed the file on TERM, and diskpath.Hold gave up on the exit code of a crash. CONTROL=1 sends only KILL.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
ip link set lo up || exit 2
PORT=7400
# shellcheck source=test/system/lib/farm.bash
. "$(dirname "$0")/../lib/farm.bash"
farm "$A"; origin A; pub rc1
node 1; server() { pgrep --ns $$ --nslist net -f "^swarmboot serve-files"; }
trap '{ "$SB" detach vm --data n1 --force; cleanup; } >/dev/null 2>&1' EXIT
"$SB" attach rc1 --vm vm --data n1 --file fs.raw --json >disk.json || broken attach
exec 5<fs.raw || broken open
for signal in TERM ABRT; do
  [ "$CONTROL" = 0 ] || signal=KILL
  pid=$(server); { kill "-$signal" "$pid" && await 20 test ! -e "/proc/$pid"; } || broken "ending the server"
  { head -c 512 <&5 >got && cmp fs.raw rc1.raw; } || wrong "the guest lost its file to $signal"
done
right "the guest has its file"
