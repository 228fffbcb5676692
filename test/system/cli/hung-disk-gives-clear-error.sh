#!/usr/bin/env bash
# X152: `rm` on a lone origin with a frozen disk gave a bare HTTP/2 error.
. "${LIB:?}/preamble.bash"
truncate -s 300M dev && mkfs.ext4 -q dev && mkdir fs && mount -o loop dev fs && mkdir fs/s && ln -s fs/s sA || broken mount
farm "$A"; origin A; pub rc1
[ "$CONTROL" = 1 ] || freeze fs
for _ in 1 2 3; do # the origin takes a while to notice
  "$SB" rm rc1 >said 2>&1 || grep -q disk said || wrong "$(cat said)"
done
right "$(cat said)"
