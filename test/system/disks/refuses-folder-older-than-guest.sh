#!/usr/bin/env bash
# X102, promise 5: a disk's folder was replaced by a copy from before its guest came. The live guest reconnected, and read old bytes.
# Cause: the guest's marker went with the folder, so the disk counted as unused.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; mkfifo commands
restore() { rm -r "n1/vms/$memory"; cp -a "$memory" n1/vms; node 1 3>&-; }
for memory in kept lost; do
  socket=$("$SB" attach rc1 --vm $memory --data n1 --json | jq -er .socket) || broken attach
  disk=driver=nbd,server.type=unix,server.path=$socket
  stop 1; cp -a n1/vms/$memory .; node 1
  qemu-io --image-opts "$disk" <commands >$memory.log 2>&1 & guest=$!
  exec 3>commands
  echo 'write -f -P 1 0 64k' >&3; await 60 grep -q wrote $memory.log || broken write
  stop 1
  [ $memory = kept ] || rm /dev/shm/swarmboot-*
  restore; SIG=KILL stop 1; restore
  [ $memory = kept ] || { stop 1; rm -f /dev/shm/swarmboot-*; node 1 3>&-; }
  printf 'close\nopen %s\nread -P 1 0 64k\n' "$disk" >&3; exec 3>&-
  wait $guest
  grep -q 'verification failed' $memory.log && wrong "with /dev/shm $memory, the guest read the bytes from before its flushed write"
  grep -q "can't open" $memory.log || broken "the guest did not come back"
  exits 0 attach rc1 --vm $memory --data n1 --resume
  qemu-io --image-opts "$disk" -c 'write 0 64k' >/dev/null || wrong "with /dev/shm $memory, a new guest is not served"
done
right "the guest got no old bytes"
