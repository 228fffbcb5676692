#!/usr/bin/env bash
# X102, promise 5: a node lost /dev/shm, and got a copy of a disk's folder from before its guest came. That guest read old bytes, since /proc hid it.
# Cause: the fence let in any process whose start was unknown. CONTROL=1 hides nothing.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; mkfifo commands
socket=$("$SB" attach rc1 --vm vm --data n1 --json | jq -er .socket) || broken attach
disk=driver=nbd,server.type=unix,server.path=$socket
stop 1; cp -a n1/vms/vm .; node 1
qemu-io --image-opts "$disk" <commands >guest.log 2>&1 & guest=$!
exec 3>commands
echo 'write -f -P 1 0 64k' >&3; await 60 grep -q wrote guest.log || broken write
stop 1; rm /dev/shm/swarmboot-*; rm -r n1/vms/vm; cp -a vm n1/vms
[ "$CONTROL" = 1 ] || mount -t tmpfs none /proc/$guest || broken "hiding the guest" # as hidepid does to a node of another user
node 1 3>&-
printf 'close\nopen %s\nread -P 1 0 64k\n' "$disk" >&3; exec 3>&-
wait $guest
grep -q 'verification failed' guest.log && wrong "the guest read the bytes from before its flushed write"
grep -q "can't open" guest.log || broken "the guest did not come back"
qemu-io --image-opts "$disk" -c 'write 0 64k' >/dev/null || wrong "a new guest is not served"
right "the guest got no old bytes"
