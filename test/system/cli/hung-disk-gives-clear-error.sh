#!/bin/bash
# X152: `rm` on a lone origin with a frozen disk gave a bare HTTP/2 error. Needs a loop device.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount bash "$0" "$@"
PORT=7690
. "$(dirname "$0")/../lib/farm.bash"
ip link set lo up && truncate -s 300M dev && mkfs.ext4 -q dev && mkdir fs && mount -o loop dev fs && mkdir fs/s && ln -s fs/s sA || broken mount
trap '{ fsfreeze -u "$W/fs"; cleanup; } 2>/dev/null' EXIT
farm "$A"; origin A; pub rc1
[ "$CONTROL" = 1 ] || fsfreeze -f fs || broken freeze
for _ in 1 2 3; do # the origin takes a while to notice
  "$SB" rm rc1 >said 2>&1 || grep -q disk said || wrong "$(cat said)"
done
right "$(cat said)"
