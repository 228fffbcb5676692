#!/usr/bin/env bash
# N2927, promise 1: commit published a disk whose file was taken from its writer with `umount --force --lazy`, although later writes failed.
# Cause: the kernel drops a file's last release if an unmount overtakes it, so the server saw the same as when the file was closed first.
# CONTROL=1 leaves out --lazy.
. "${LIB:?}/preamble.bash"
MEMORY=256MiB
name_origins $A; origin A; SIZE=8M pub base
node 1
"$SB" attach base --vm v --file disk.raw >/dev/null && exec 7<>disk.raw && echo first >&7 || exit 2
if [ "$CONTROL" = 1 ]; then
	umount --force disk.raw
else
	server=$(pgrep -f "serve-files.*--data=$W/") # it is paused so that it does not look between the two halves of the unmount
	{ kill -STOP "$server" && umount --no-canonicalize --force --lazy "$W/disk.raw" && kill -CONT "$server"; } || exit 2
fi
echo second >&7 && broken "the file still takes writes"
exec 7>&-
code=75
while [ $code = 75 ]; do "$SB" commit v --name next 2>said; code=$?; done
[ $code != 0 ] || wrong "the disk was published without a write"
grep -q -e --allow-incomplete said || broken "it failed for another reason: $(cat said)"
right "the disk is refused"
