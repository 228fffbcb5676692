#!/usr/bin/env bash
# X34: C11 (known bug X34): a node restarts at another address, and so is a new host. gc then spares every image of its time for the old one,
# until `forget`. Cause: the origins cannot tell this from a copy whose original is off (journal/bugs/X34-gc-waits-for-a-host.md).
# CONTROL=1 keeps the address. The grace that follows any restart is left out.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc1; node 1
"$SB" run rc1 -- true || broken job; stop 1; port=$((PORT + 6 - CONTROL))
"$SB" node --listen 127.0.0.1:$port --memory 128MiB 2>>n1.log & PID[1]=$!; await 10 "$SB" status || broken node
listed() { "$SB" hosts | grep ":$port "; }; wait_for listed
"$SB" rm rc1 >rm.log 2>&1 && "$SB" gc --grace 0 >gc.log 2>&1 || broken gc
[ -e sA/images/rc1.json ] || right "gc frees the image"
wrong "the only host is up and has no disk, and: $(tail -n 2 gc.log)"
