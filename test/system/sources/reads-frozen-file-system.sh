#!/bin/bash
# N1148: `publish` of a fresh file on a frozen file system hangs. Cause: a call that counts as a change of the file.
# CONTROL=1 leaves out the freeze. Usage: $0 PATH_TO_SWARMBOOT, as root.
PORT=29450
# shellcheck source=test/system/lib/farm.bash
. "$(dirname "$0")/../lib/farm.bash"
trap '{ fsfreeze -u fs; cleanup; } 2>/dev/null' EXIT
truncate -s 32M disk
{ mkdir fs && mkfs.ext4 -q disk && mount -o loop disk fs; } || broken mount
head -c 4M /dev/urandom >fs/rc1.raw
[ "$CONTROL" = 1 ] || fsfreeze -f fs || broken freeze
{ "$SB" publish fs/rc1.raw --format raw --name rc1 --store store >publish.log 2>&1; echo $? >code; } &
for _ in $(seq 600); do [ -s code ] || sleep .1; done
[ "$(cat code)" = 0 ] && right "it is published"
wrong "it has failed, or still waits after a minute: $(tail -n 1 publish.log)"
