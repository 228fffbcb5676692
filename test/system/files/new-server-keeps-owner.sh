#!/usr/bin/env bash
# N1841: a --file gets an owner and a mode, as from libvirt. After its server has been replaced, it has the first ones again.
# Cause: only the server's memory had them (internal/diskfile/file.go). CONTROL=1 kills nothing.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
node 1
"$SB" attach rc1 --vm vm --data n1 --file fs.raw --json >disk.json || broken attach
{ chown 1234:1234 fs.raw && chmod 640 fs.raw; } || broken chown
[ "$CONTROL" = 1 ] || kill -9 "$(file_server)" || broken "no server"
got=$(stat --cached=never -c '%u:%g %a' fs.raw)
[ "$got" = "1234:1234 640" ] || wrong "the file has $got"
right "the file has its owner and mode"
