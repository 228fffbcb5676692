#!/usr/bin/env bash
# N2251 and X172, promise 1: a --file was mapped under a node of 0.5.0. It missed writes through the socket, also after that node's upgrade.
# Cause: that node grants no lease, so nobody had one to recall. CONTROL=1 starts with the new node.
. "${LIB:?}/preamble.bash"
release 88dce62a; [ "$CONTROL" = 0 ] || OLD=$SB
farm $A; origin A; pub rc1; BIN=$OLD node 1
. "$LIB/file.bash"
coproc READER { exec python3 -uc '
import mmap, os, sys
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ); print("mapped")
for _ in sys.stdin: print(pages[0])'; }
write() { qemu-io -f raw -c "write -q -f -P $1 0 4k" "$URI" || broken "write $1"; }
ask() { echo >&"${READER[1]}"; }
hear() { read -rt "$1" got <&"${READER[0]}"; }
sees() { ask; hear 60; [ "$got" = "$1" ] || wrong "the mapping has '$got' after write $1"; }
hear 60 || broken "the reader"
write 1; qemu-io -r -f raw -c 'read -q -P 1 0 4k' fs.raw || wrong "a plain read fails under the old node"
ask; latest=1
if hear 2; then write 2; sees 2; ask; latest=2; fi # the read may instead wait for the upgrade
stop 1; node 1
hear 60 || wrong "the mapping is not served after the upgrade"
[ "$got" = $latest ] || wrong "the mapping has '$got' after write $latest and the upgrade"
write 3; sees 3
right "the mapping has every write"
