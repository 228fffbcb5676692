#!/usr/bin/env bash
# N2162, docs/api.md: `cut_off` means that the node restarted under a guest.
# The node restarts during a `commit` of a VM that is shut off. The disk is then in trouble for good, and `run --resume --commit` refuses it.
# Cause: the commit's own connection counted as a guest's.
# CONTROL=1 leaves the restart out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
qemu-io -f raw -c 'read 0 4M' -c 'write 0 1M' "$("$SB" attach rc1 --vm vm)" >io.log || broken "the guest"
connected() { "$SB" vms --json | jq -e "[.. | .pid? // empty] | index($first)"; }
kill -STOP "${PID[A]}"
"$SB" commit vm --name rc2 2>commit.log & first=$!
await 20 connected || broken "the commit"
[ "$CONTROL" = 1 ] || SIG=KILL stop 1
kill $first; kill -CONT "${PID[A]}"; wait $first
[ "$CONTROL" = 1 ] || node 1
exits 0 run rc1 --vm vm --resume --commit rc3 -- true
right "the disk is sound"
