#!/usr/bin/env bash
# X172, promise 1: while a file's server was stopped, a mapping missed a write through the socket that had returned.
# The write must wait, also over a restart of the node. If the file has lost both its processes, it waits until that is closed and unmounted.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
coproc READER { exec python3 -uc '
import mmap, os, sys
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ)
for _ in sys.stdin: print(pages[0])'; }
reader=$!
sees() { local got; echo >&"${READER[1]}"; read -rt 60 got <&"${READER[0]}"; [ "$got" = "$1" ] || wrong "the mapping has '$got' after write $1"; }
write() { timeout 100 qemu-io -f raw -c "write -q -f -P $1 0 4k" "$URI" & writer=$!; }
ends() { wait "$writer" || wrong "a write failed"; }
waits() {
	await 60 sh -c "grep -q 'a write waits' n1.log || ! kill -0 $writer"
	kill -0 "$writer" 2>/dev/null || wrong "a write has returned, though the mapping lacks it: $1"
	: >n1.log
}
write 1; ends; sees 1
kill -STOP "$(file_server)"; write 2; waits "the server is stopped"
SIG=KILL stop 1; wait "$writer"; node 1; write 3; waits "the node has restarted"
kill -CONT "$(file_server)"; ends; sees 3
kill_both; write 4; waits "the file has no server"
kill "$reader"; umount -l fs.raw; ends
right "no write has returned before the mapping had it"
