#!/bin/bash
# W1 (known bug N880): a commit is killed between its last step and its exit, here while it prints. It ends with 137, and others can
# attach the image. Cause: the step and the exit are two events (journal/bugs/N880-commit-cut-off-at-last-step.md).
# CONTROL=1 lets it print.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26880
. "$(dirname "$0")/farm.bash"
farm $A; origin A; pub rc1; node 1; export SWARMBOOT_DATA=$W/n1
"$SB" attach rc1 --vm job >/dev/null || broken attach
mkfifo out; exec 3<>out
[ "$CONTROL" = 1 ] || dd if=/dev/zero of=out bs=4k oflag=nonblock 2>/dev/null # fills the pipe
"$SB" commit job --name debug >out 2>commit.log & PID[commit]=$!
await 20 "$SB" attach debug --vm peek || right "nobody can attach the image"
[ "$CONTROL" = 1 ] || kill -9 "${PID[commit]}"
wait "${PID[commit]}" 2>/dev/null && right "the commit succeeded"
wrong "the commit ended with $?, and another guest has attached its image"
