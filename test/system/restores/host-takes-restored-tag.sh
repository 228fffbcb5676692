#!/usr/bin/env bash
# X137, docs/origins.md: after a restore and `forget --lost-history`, the farm gives tags again. In the backup, latest is at rc1,
# which was removed later. The farm lists and exports latest, but a host that heard of the removal exits 75 for it, for ever.
# Cause: the host's identity (internal/node/identity) keeps removals over a pardon, and tells no origin of them.
# CONTROL=1 leaves out the rm.
. "${LIB:?}/preamble.bash"
farm $A; origin A; node 1; pub rc1 --tag latest; sb run latest -- true && sb backup --store sA --out backup || broken backup; pub rc2 --tag latest
[ "$CONTROL" = 1 ] || sb rm rc1 || broken rm
[ "$CONTROL" = 1 ] || wait_for grep -q '"removed"' n1/host.json
stop A; rm -r sA; cp -a backup sA; origin A; wait_for hosts_up 1; await 20 sb forget --lost-history; sleep 5; sb forget --lost-history
await 15 sb run latest -- true && right "the host takes the tag"
mv said answer; gives latest rc1 || right "the farm does not give that tag either"
wrong "the farm exports latest as rc1, and the host says: $(tail -n 1 answer)"
