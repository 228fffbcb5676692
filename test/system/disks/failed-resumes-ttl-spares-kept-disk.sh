#!/usr/bin/env bash
# X180, CHANGELOG: neither detach nor --ttl deletes a disk after a failed `attach --resume`. A disk is kept with no time to live.
# `attach --resume --ttl` is killed before it has printed, and its repeat fails too. `detach --keep` follows. The disk then expires.
# Cause: only the first reply has was_kept, so attachCommand.keepAgain (internal/cli/attach.go) never runs, and --keep leaves the new time.
# CONTROL=1 leaves out the killed try.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; resume=(attach rc1 --vm vm --resume --ttl 6s)
io "$("$SB" attach rc1 --vm vm 2>said)" 'write -P 7 0 64k' && sb detach vm --keep || broken "a kept disk"
if [ "$CONTROL" != 1 ]; then
  mkfifo pipe; exec 3<>pipe; timeout 1 cat /dev/zero >&3 # a full pipe holds its answer up
  "$SB" "${resume[@]}" >&3 2>first.log & PID[first]=$!; await 2 disk vm '.kept | not'; SIG=KILL stop first
fi
"$SB" "${resume[@]}" >/dev/full 2>said && broken "the resume did not fail"
sb detach vm --keep || broken keep; sleep 10 # a time in which the disk must not expire
disk vm .kept >/dev/null || wrong "the time to live of a resume that never succeeded deleted a kept disk"
right "the disk is still kept"
