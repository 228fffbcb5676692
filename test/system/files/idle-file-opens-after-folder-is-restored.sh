#!/usr/bin/env bash
# N2461: a disk's folder was copied back while nobody had its file open, and the node lost /dev/shm. Every open of the file then hung for
# ten minutes and failed, even after `attach --resume`. Cause: the file's server was older than the copy. CONTROL=1 keeps /dev/shm.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
qemu-io -f raw -c 'write -q -f -P 1 0 4k' fs.raw || broken write
await 60 sh -c "'$SB' vms --data n1 --json | jq -e '.[0].clients == 0'" || broken "the file stays open"
stop 1; cp -a n1 copy
restore() { rm -r n1; cp -a copy n1; [ "$CONTROL" = 1 ] || rm /dev/shm/swarmboot-*; node 1; }
restore
timeout -s KILL 60 qemu-io -f raw -c 'read -q -P 1 0 4k' fs.raw || wrong "a new guest cannot read the file"
[ "$CONTROL" = 1 ] && right "the file works"

# A server must not take a live guest past the fence.
coproc GUEST { exec python3 -uc '
import os, time
os.pwrite(os.open("fs.raw", os.O_RDWR | os.O_DSYNC), b"2", 0); print(); time.sleep(600)'; }
guest=$!; read -rt 60 _ <&"${GUEST[0]}" || broken guest
old=$(file_server); stop 1; : >n1.log; restore
await 60 sh -c "[ \$(grep -c 'is a copy' n1.log) -ge 3 ] || ! kill -0 $old" || broken "the server does not come back"
kill -0 "$old" || wrong "a new server gives the copy to a guest that is older"
kill $guest; wait $guest 2>/dev/null
timeout -s KILL 60 qemu-io -f raw -c 'read -q -P 1 0 4k' fs.raw || wrong "the next guest cannot read the file"
right "the file works for new guests only"
