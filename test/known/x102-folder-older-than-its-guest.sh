#!/bin/bash
# X102, promise 5: a disk's folder is replaced by a copy from before its guest came. The live guest reconnects, and reads old bytes.
# Cause: the guest's marker went with the folder, so the disk counted as unused. CONTROL=1 leaves the folder alone.
PORT=7400
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/farm.bash"
farm $A; origin A; pub rc1; node 1
socket=$("$SB" attach rc1 --vm vm --data n1 --json | jq -er .socket) || broken attach
disk=driver=nbd,server.type=unix,server.path=$socket
stop 1; cp -a n1/vms/vm copy; node 1
mkfifo commands
qemu-io --image-opts "$disk" <commands >guest.log 2>&1 & guest=$!
exec 3>commands
echo 'write -f -P 1 0 64k' >&3; await 60 grep -q wrote guest.log || broken write
stop 1
[ "$CONTROL" = 1 ] || { rm -r n1/vms/vm; mv copy n1/vms/vm; }
served() { await 60 qemu-io -r --image-opts "$disk" -c 'read 0 64k' || wrong "a new process is not served"; }
node 1 3>&-; served; SIG=KILL stop 1; node 1 3>&-; served
printf 'close\nopen %s\nread -P 1 0 64k\n' "$disk" >&3; exec 3>&-
wait $guest
grep -q 'verification failed' guest.log && wrong "the guest read the bytes from before its flushed write"
grep -q 'read 65536' guest.log || grep -q "can't open" guest.log || broken "the guest did not come back"
right "the guest got no old bytes: $(tail -n 3 guest.log)"
