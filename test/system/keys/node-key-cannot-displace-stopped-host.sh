#!/usr/bin/env bash
# X15: a node's key can disturb the list of hosts. A node with a key of another label advertises a stopped host's address,
# and the roster then gives that address the newcomer's rack. No key says which addresses are its holder's.
# CONTROL=1 lets the newcomer advertise its own address.
# Open bug.
. "${LIB:?}/preamble.bash"
for label in hosts other; do "$SB" keygen --from k --role node --label $label --out $label.key >/dev/null || broken keygen; done
HOST=127.0.0.1:$((PORT + 5))
rack() { "$SB" hosts --json | jq -r --arg addr "$HOST" '.[] | select(.addr == $addr) | .rack'; }
in_rack() { [ "$(rack)" = "$1" ]; }
farm $A; origin A; node 1 --key hosts.key --rack r1
await 15 in_rack r1 || broken "the host is not listed"
stop 1
[ "$CONTROL" = 1 ] && claimed=127.0.0.1:$((PORT + 6)) || claimed=$HOST
node 2 --key other.key --rack elsewhere --advertise "$claimed"
await 5 in_rack elsewhere && wrong "another key has moved $HOST to another rack"
right "the host keeps its place"
