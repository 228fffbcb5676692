#!/usr/bin/env bash
# X124, docs/runbook.md: after `drain`, new jobs "exit 75, even after a restart". The data folder takes no writes for a while.
# drain exits 0 with a warning. The node is stopped, the disk is repaired, and the node starts and takes jobs again.
# Cause: drainCommand.Run (internal/cli/drain.go) only logs result.Unsaved, and the origins, which heard of the drain, do not hand it back.
# CONTROL=1 leaves the folder writable.
. "${LIB:?}/preamble.bash"
mkdir n1; truncate -s 1G fs.img; mkfs.ext4 -q fs.img && mount -o loop fs.img n1 || broken "a file system"
farm $A; origin A; pub rc1; node 1
[ "$CONTROL" = 1 ] || chattr +i n1 || broken chattr
sb drain || right "drain exited $?: $(cat said)"
mv said answer; stop 1; chattr -i n1; node 1
sb run rc1 -- true && wrong "the host took a job, after drain had exited 0 with: $(tr '\n' ' ' <answer)"
right "the host is still drained"
