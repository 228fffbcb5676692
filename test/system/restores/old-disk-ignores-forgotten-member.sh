#!/usr/bin/env bash
# N1820: docs/origins.md: if the farm has made no change since a restore, it goes on from the log on a disk from before it.
# If the operator had forgotten a third member, both origins instead waited for each other for ever, and `forget --force` did not help.
# Cause: the old disk's member waited for every voter of its own log before it began an era.
# CONTROL=1 also starts the witness.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub b1 --tag latest; pub b2
await 30 "$SB" backup --store sA --out backup || broken backup
await 30 "$SB" tag b2 latest && await 30 "$SB" images --check || broken tag
stop A B V; rm -r sA sV; cp -a backup sA; origin A
for gone in $B "$V"; do await 30 "$SB" forget --force "$gone" --origins $A || broken forget; done
if [ "$CONTROL" = 1 ]; then witnessed $A $B; fi
origin B
await 30 "$SB" images --check || wrong "the farm stays down: $("$SB" tags 2>&1)"
exits 0 export latest out.raw; cmp -s b2.raw out.raw || wrong "the old disk's move is lost"
exits 0 tag b1 latest
right "the farm went on from the old disk"
