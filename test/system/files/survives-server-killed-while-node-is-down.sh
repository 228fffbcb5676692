#!/usr/bin/env bash
# X133: an open --file was lost if its server was killed while the node was down. It must go on, unless the disk has lost writes meanwhile.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
replaced() { local now; now=$(file_server) && [ "$now" != "$1" ]; }
# This passes the page cache by, which would answer without the server.
first_bytes() { "$@" python3 -c 'import fcntl, mmap, os; fcntl.fcntl(4, fcntl.F_SETFL, os.O_DIRECT); got = mmap.mmap(-1, 512); os.preadv(4, [got], 0); os.write(1, got[:5])'; }
# The new server has tried the node by the time that it lets a killed reader go.
kill_server() { local old; old=$(file_server); kill -9 "$old"; await 30 replaced "$old" || wrong "the file has no server"; first_bytes timeout --foreground -s KILL 1; }
exec 3<>fs.raw 4<fs.raw; echo -n first >&3
stop 1; cp -a n1/vms/vm copy; kill_server; node 1 3>&- 4>&-
[ "$(first_bytes)" = first ] || wrong "the file is lost"
echo -n later >&3 || wrong "the writer is no longer the writer"
stop 1; kill_server; rm -r n1/vms/vm; mv copy n1/vms/vm; node 1 3>&- 4>&-
first_bytes >got 2>&1 && wrong "the file goes on without an acknowledged write"
right "the file has lasted as long as its writes"
