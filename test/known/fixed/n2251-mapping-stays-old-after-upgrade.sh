#!/bin/bash
# N2251, promise 1: a --file was mapped under a node of 0.5.0. After that node's upgrade, the mapping still misses writes through the socket.
# Cause: that node grants no lease, so the new one had none to recall. CONTROL=1 starts with the new node.
[ -n "${ISOLATED:-}" ] || ISOLATED=1 exec unshare --net --mount bash "$0" "$@"
{ ip link set lo up && mount -t tmpfs shm /dev/shm; } || exit 2
PORT=7400
# shellcheck source=test/known/farm.bash
. "$(dirname "$0")/../farm.bash"
release 88dce62a; [ "$CONTROL" = 0 ] || OLD=$SB
farm $A; origin A; pub rc1; BIN=$OLD node 1
. "$SRC/test/known/file.bash"
python3 -c '
import mmap, os, time
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 0, prot=mmap.PROT_READ); pages[:]; open("mapped", "w")
while pages[:4096] != b"\7" * 4096: time.sleep(.05)
open("seen", "w")' &
await 30 test -e mapped || broken "the reader"
stop 1; node 1
qemu-io -f raw -c 'write -q -f -P 7 0 4k' "$URI" || broken "the write"
await 20 test -e seen || wrong "the mapping has the bytes from before a flushed write"
right "the mapping has the write"
