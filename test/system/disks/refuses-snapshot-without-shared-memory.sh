#!/usr/bin/env bash
# X102, promise 5: a node that has lost /dev/shm serves an older snapshot of its volume to a live guest, which reads old bytes.
# Cause: nothing else that the node can see has outlasted the volume. CONTROL=1 leaves /dev/shm alone.
# Stated limit.
# docs/promises.md states it under "Stop a guest before you put back an older copy of its disk".
. "${LIB:?}/preamble.bash"
{ mkdir fs && ln -s fs n1 && truncate -s 1G volume && mkfs.ext4 -q volume && mount -o loop volume fs; } || broken "the volume"
farm $A; origin A; pub rc1; node 1
socket=$("$SB" attach rc1 --vm vm --data n1 --json | jq -er .socket) || broken attach
mkfifo commands
qemu-io --image-opts "driver=nbd,server.type=unix,server.path=$socket,reconnect-delay=100" <commands >guest.log 2>&1 &
exec 3>commands; written() { [ "$(grep -c wrote guest.log)" = "$1" ]; }
write() { echo "write -f -P $1 0 64k" >&3; await 60 written "$1" || broken "write $1"; }
write 1; stop 1
{ await 30 umount fs && cp volume snapshot && mount -o loop volume fs; } || broken "the snapshot"
node 1; write 2; stop 1
[ "$CONTROL" = 1 ] || mount -t tmpfs shm /dev/shm || broken "a new /dev/shm"
{ await 30 umount fs && mount -o loop snapshot fs; } || broken "the return to the snapshot"
node 1
"$SB" vms --data n1 --json | jq -e '.[0].refused' && right "the disk is refused"
echo 'read -P 2 0 64k' >&3; await 60 grep -q 'read [6f]' guest.log || broken read
grep -q 'verification failed' guest.log && wrong "the guest read the bytes from before its flushed write"
right "the guest got no old bytes"
