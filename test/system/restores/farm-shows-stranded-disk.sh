#!/usr/bin/env bash
# X203: after a restore, a host has a disk on an image that the farm has lost. `farm` said nothing, and `verify` did not fetch the image
# from an origin that had it. CONTROL=1 leaves the restore out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; node 1; pub rc1; await 20 "$SB" backup --store sA --out backup || broken backup
pub rc2; await 20 "$SB" attach rc2 --vm v --data n1 || broken attach
stranded() { "$SB" "$@" 2>&1 | grep 'image that the farm has lost' | grep -q ":$((PORT + 5))"; }
sound() { ! stranded "$@"; }
[ "$CONTROL" = 0 ] || { sound farm && right "no disk is stranded"; }
stop A; mv sA sB; cp -a backup sA; origin A
await 20 "$SB" forget --lost-history && await 20 stranded verify --store sA || broken "the restore"
await 20 stranded farm || wrong "farm does not name the host: $("$SB" farm 2>&1)"
origin B --peers none
exits 0 verify --store sA --origins $B
sound verify --store sA || wrong "verify has not fetched the image"
await 20 sound farm || wrong "farm still names the host"
right "farm names the host until its image is back"
