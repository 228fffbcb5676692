#!/usr/bin/env bash
# N1727: H10: the file goes when its disk is deleted or kept.
# After a restart of the host, `detach` exits 0 and leaves a short text file at the path, which a script takes for the disk. An emulated host showed it
# after a real restart; here the server is killed and its mount taken away, as a restart does.
# Cause: diskfile.Remove finds a disk's files only among the mounts. CONTROL=1 leaves the restart out.
. "${LIB:?}/preamble.bash"
MEMORY=256MiB
name_origins $A; origin A; SIZE=8M pub base
node 1
"$SB" attach base --vm v --file disk.raw >/dev/null || exit 2
if [ "$CONTROL" != 1 ]; then
	stop 1
	both=$(pgrep -f "(hold|serve)-files.*--data=$W/") # each would replace the other
	{ kill -STOP $both && kill -9 $both && wait_for umount disk.raw; } || broken "ending the file"
	node 1
fi
"$SB" detach v >/dev/null || exit 2
sleep 1
[ ! -e disk.raw ] || wrong "disk.raw remains: $(cat disk.raw)"
right "the file has gone"
