#!/usr/bin/env bash
# X184: at each start a node sets the 2,048 attributes that its reserve has already. A full Btrfs takes seconds to refuse them all.
# This counts the tries, since their time depends on the machine. CONTROL=1 uses no Btrfs.
. "${LIB:?}/preamble.bash"
[ "$CONTROL" = 1 ] || { truncate -s 256M dev && mkfs.btrfs -q dev >/dev/null && mkdir fs && mount -o loop dev fs && mkdir fs/n1 && ln -s fs/n1 n1; } || broken mount
farm "$A"; origin A; node 1
await 20 test -s n1/reserve/15 || broken "the reserve"
stop 1
strace -D -f -o trace -e trace=setxattr "$SB" node --listen "$B" --data n1 --memory 128MiB 2>>n1.log &
await 30 "$SB" status --data n1 || broken "the second start"
tries=$(grep -c user.reserve trace)
[ "$tries" -le 16 ] || wrong "the node tried to set $tries attributes" # one for each part, which may have found no room
right "the node tried to set $tries attributes"
