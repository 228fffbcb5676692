#!/usr/bin/env bash
# N1842, docs/hypervisors.md: the guest goes on if serve-files is killed. After a plain `kill`, or a crash, its file is gone.
# Cause: the server removed the file on TERM, and diskfile.hold gave up on the exit code of a crash. CONTROL=1 sends only KILL.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
node 1
"$SB" attach rc1 --vm vm --data n1 --file fs.raw --json >disk.json || broken attach
exec 5<fs.raw || broken open
for signal in TERM ABRT; do
  [ "$CONTROL" = 0 ] || signal=KILL
  pid=$(file_server); { kill "-$signal" "$pid" && await 20 test ! -e "/proc/$pid"; } || broken "ending the server"
  { head -c 512 <&5 >got && cmp fs.raw rc1.raw; } || wrong "the guest lost its file to $signal"
done
right "the guest has its file"
