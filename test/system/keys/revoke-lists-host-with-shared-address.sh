#!/usr/bin/env bash
# N2244, docs/keys.md: `revoke` lists a host that has not confirmed. It did not if another host with that address had.
# CONTROL=1 gives the paused host its own address.
. "${LIB:?}/preamble.bash"
HOST=127.0.0.1:$((PORT + 5 + CONTROL))
farm $A; origin A; pub rc1; node 1; node 2 --advertise $HOST
await 30 "$SB" attach rc1 --vm v --data n2 || broken attach
[ "$CONTROL" = 1 ] || await 30 grep -q 'two hosts have one address' A.log || broken "the hosts have not checked in"
kill -STOP "${PID[2]}"
revoked() { "$SB" revoke ci --force >said 2>&1; }
await 30 revoked || broken "$(cat said)"
grep -q "not confirmed.*$HOST" said || wrong "the host that still takes the key is not listed: $(cat said)"
right "the host is listed"
