#!/usr/bin/env bash
# X102, promise 5: "The node refuses a disk that has lost flushed data." While the node is stopped, a disk's folder is replaced by an
# older copy. Its guest, which has stayed up, reconnects, and reads old bytes where it had flushed new ones, with no error.
# Cause: the watermark of acknowledged writes is inside that folder (internal/disk/overlay), so it goes back with the data.
# CONTROL=1 replaces the folder by a copy of the same age.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; sb attach rc1 --vm vm || broken attach; mkfifo commands
qemu-io --image-opts "driver=nbd,server.type=unix,server.path=$(disk vm .socket),reconnect-delay=30" <commands >guest.log 2>&1 & guest=$!
exec 3>commands; written() { [ "$(grep -c wrote guest.log)" = "$1" ]; }
write() { echo "write -f -P $1 0 64k" >&3; await 30 written "$1" || broken "write $1"; }
write 1; stop 1; cp -a n1/vms/vm copy; node 1; write 2; stop 1
[ "$CONTROL" = 1 ] && { rm -r copy; cp -a n1/vms/vm copy; }
rm -r n1/vms/vm; mv copy n1/vms/vm; node 1
disk vm .refused >said && right "the disk is refused: $(cat said)"
echo 'read -P 2 0 64k' >&3; await 40 grep -q 'read [6f]' guest.log || broken read
grep -q 'verification failed' guest.log && wrong "the guest read the bytes from before its flushed write, and the disk's trouble is $(disk vm .trouble)"
right "the guest got no old bytes"
