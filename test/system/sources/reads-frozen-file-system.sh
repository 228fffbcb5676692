#!/usr/bin/env bash
# N1148: `publish` of a fresh file on a frozen file system hangs. Cause: a call that counts as a change of the file.
# CONTROL=1 leaves out the freeze.
. "${LIB:?}/preamble.bash"
truncate -s 32M disk
{ mkdir fs && mkfs.ext4 -q disk && mount "$(loop_device disk)" fs; } || broken mount
head -c 4M /dev/urandom >fs/rc1.raw
[ "$CONTROL" = 1 ] || freeze fs
{ "$SB" publish fs/rc1.raw --format raw --name rc1 --store store >publish.log 2>&1; echo $? >code; } &
await 60 test -s code
[ "$(cat code)" = 0 ] && right "it is published"
wrong "it has failed, or still waits after a minute: $(tail -n 1 publish.log)"
