#!/usr/bin/env bash
# X15: a node advertises the address of a host that runs, and the roster gave that address the newcomer's rack. The host that listens
# there must have the place, whichever came first. CONTROL=1 lets the other advertise its own address.
. "${LIB:?}/preamble.bash"
HOST=127.0.0.1:$((PORT + 5))
in_rack() { [ "$("$SB" hosts --json | jq -r --arg addr "$HOST" '.[] | select(.addr == $addr) | .rack')" = "$1" ]; }
clashes() { [ "$(grep -c 'two hosts have one address' A.log)" -ge "$1" ]; }
farm $A; origin A; node 1 --rack r1
await 30 in_rack r1 || broken "the host is not listed"
node 2 --rack elsewhere --advertise 127.0.0.1:$((PORT + 5 + CONTROL))
[ "$CONTROL" = 0 ] || { in_rack r1 && right "each has its own place"; }
await 30 clashes 1 || broken "the other has not checked in"
await 3 in_rack elsewhere && wrong "another node has moved $HOST to another rack"
stop 1; await 30 in_rack elsewhere || wrong "a host could not take over an address that has become free"
before=$(grep -c 'two hosts have one address' A.log); node 1 --rack r1
await 30 clashes $((before + 2)) && await 30 in_rack r1 || wrong "the host has not got its place back"
right "the host keeps its place"
