#!/usr/bin/env bash
# N2464, promise 5: a folder went back to a copy while a guest had its file open, and the node lost /dev/shm. The file's server was
# turned away, but once it was killed, the next one gave the guest old bytes. CONTROL=1 restores nothing.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
stop 1; cp -a n1 copy; node 1
exec 3<>fs.raw 4<fs.raw; echo -n mine >&3 && sync fs.raw || broken "the write"
stop 1; rm /dev/shm/swarmboot-*
[ "$CONTROL" = 1 ] || { rm -r n1; mv copy n1; }
node 1 3>&- 4<&-; kill -9 "$(file_server)"
if timeout -s KILL 100 head -c 4 <&4 >got 2>said; then
	cmp -s got <(echo -n mine) || wrong "the guest read the bytes from before its flushed write"
	right "the guest has its write"
fi
exec 3>&- 4<&-
await 60 test ! -e fs.raw || wrong "the file stays, and does not work"
exits 0 attach rc1 --vm vm --data n1 --file fs.raw --resume

# A guest that comes after the copy still outlasts a server.
exec 3<>fs.raw 4<fs.raw; echo -n next >&3 || wrong "a new guest cannot write"
kill -9 "$(file_server)"
[ "$(timeout -s KILL 100 head -c 4 <&4)" = next ] || wrong "a new guest loses its file with the server"
right "the guest got no old bytes"
