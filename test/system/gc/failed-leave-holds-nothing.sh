#!/usr/bin/env bash
# N1652: Promise F4: `drain --undo` brings a host back, and after `drain --leave` gc spares nothing for it.
# `drain --leave` exits 75 while the origin is down, and the operator undoes it. The host is up again, but from then on gc spares every
# image of that time for a "host that is down" at its address, and `gc --keep-last` removes none. That lasts even after a --leave succeeds.
# Cause: a host that rejoins (internal/node/identity) drops the old ID and its secret although no origin has heard that it left,
# and gives the new ID no Former, so nothing can ever release the old one.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms

name_origins $A; origin A; node 1; pub rc1; pub rc2
"$SB" run rc2 --data n1 -- true 2>last.log || broken "a job"; wait_for hosts_up 1

stop A
[ "$CONTROL" = 1 ] || timeout 20 "$SB" drain --leave --data n1 >last.log 2>&1
"$SB" drain --undo --data n1 >last.log 2>&1
origin A
await 20 "$SB" drain --undo --data n1 && await 20 "$SB" run rc2 --confirmed --data n1 -- true || broken "the host is not back"

await 15 "$SB" drain --leave --data n1 || broken "drain --leave"
gone() { "$SB" gc --keep-last 1 --grace 0 >said 2>&1 && [ "$(du -sk sA/packs | cut -f1)" -lt 3000 ]; }
await 20 gone || wrong "the only host has left the farm, and gc says: $(head -n 1 said)"
right "gc has freed rc1"
