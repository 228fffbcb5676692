#!/usr/bin/env bash
# X133, promise 5: both processes behind an open --file are killed at once, and its program can never read it again.
# Cause: the kernel ends a FUSE connection with its last descriptor. CONTROL=1 kills only the server.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
exec 3<>fs.raw 4<fs.raw; echo -n mine >&3 || broken "the write"
if [ "$CONTROL" = 1 ]; then kill -9 "$(file_server)"; else kill_both; fi || broken "no server"
[ "$(head -c 4 <&4)" = mine ] || wrong "the open file is lost"
right "the file goes on"
