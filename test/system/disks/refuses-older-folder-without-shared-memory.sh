#!/usr/bin/env bash
# X102, promise 5: a node that had lost /dev/shm served an older copy of its data folder to a live guest, which read old bytes.
# A folder that is no copy must still be served without /dev/shm, and a whole copy with it.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; mkfifo commands
written() { [ "$(grep -c wrote "$how.log")" = "$1" ]; }
write() { echo "write -f -P $1 0 64k" >&3; await 60 written "$1" || wrong "a sound disk is not served for write $1"; }
backup() { stop 1; rm -rf copy; cp -a n1 copy; }
replace() { rm -r n1; mv copy n1; }
overwrite() { cp -a copy/vms n1; }
for how in replace overwrite; do
  socket=$("$SB" attach rc1 --vm $how --data n1 --json | jq -er .socket) || broken attach
  backup; replace; node 1
  qemu-io --image-opts "driver=nbd,server.type=unix,server.path=$socket,reconnect-delay=100" <commands >$how.log 2>&1 & guest=$!
  exec 3>commands; write 1
  backup; replace; node 1 3>&-; write 2
  backup; rm /dev/shm/swarmboot-*; chown -R 0 n1; node 1 3>&-; write 3
  stop 1; rm /dev/shm/swarmboot-*; $how; node 1 3>&-; stop 1; node 1 3>&-
  "$SB" vms --data n1 --json | jq -e '.[0].refused' >/dev/null || wrong "$how: the live guest is served the older copy"
  kill -9 $guest; wait $guest 2>/dev/null; exec 3>&-
  exits 0 attach rc1 --vm $how --data n1 --resume
  qemu-io -f raw "nbd+unix://?socket=$socket" -c 'read -P 2 0 64k' >/dev/null || wrong "$how: a new guest does not get the copy"
  exits 0 detach $how --data n1 --discard
done
right "the guest got no old bytes"
