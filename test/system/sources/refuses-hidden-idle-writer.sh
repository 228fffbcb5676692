#!/usr/bin/env bash
# X118, I11: a half-written disk is published if its idle writer is another user's, takes no lock, and was not given the file's path.
# Cause: the kernel tells such a publisher nothing of it. CONTROL=1 publishes as root.
# Stated limit.
# docs/promises.md states it under "Give publish a finished file, or its checksum".
. "${LIB:?}/preamble.bash"
chmod 755 . && chmod 644 sb.toml && cp "$SB" sb && mkdir -m 777 stores || broken folders
# The size is odd, since a user who cannot ask a loop device for its file takes any of the same size for a writer.
exec 7>disk.raw; head -c 2118K /dev/urandom >&7; chmod 644 disk.raw
user=65534; [ "$CONTROL" = 1 ] && user=0
setpriv --reuid $user --regid $user --clear-groups ./sb publish disk.raw --name rc1 --store stores/s >said 2>&1 7>&- && wrong "half of a disk was published"
grep -q 'open for writing' said || broken "$(cat said)"
right refused
