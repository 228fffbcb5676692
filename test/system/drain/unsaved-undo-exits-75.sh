#!/usr/bin/env bash
# X189: `drain --undo` exits 1 while the data folder is immutable, although a later repeat works. CONTROL=1 leaves the folder alone.
. "${LIB:?}/preamble.bash"
truncate -s 256M dev && mkfs.ext4 -q dev && mkdir fs && mount -o loop dev fs && mkdir fs/n1 && ln -s fs/n1 n1 || broken mount
farm "$A"; origin A; node 1
await 30 "$SB" drain --data n1 || broken drain
[ "$CONTROL" = 1 ] || { chattr +i fs/n1 || broken chattr; exits 75 drain --undo --data n1; chattr -i fs/n1; }
await 30 "$SB" drain --undo --data n1 || broken "the repeat"
right "the repeat put the host back"
