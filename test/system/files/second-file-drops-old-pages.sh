#!/usr/bin/env bash
# N2460, promise 1: a mapping kept its old bytes after a write through the socket had returned, if the disk had a second file.
# Cause: the server dropped the pages of the first mount with that socket, which need not be its own. CONTROL=1 leaves the other file out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
attach() { "$SB" attach rc1 --vm vm --data n1 --file fs2.raw --resume >/dev/null || broken "the second attach"; }
file=fs.raw; [ "$CONTROL" = 1 ] || { attach; file=fs2.raw; }
coproc READER { exec python3 -uc '
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 4096, prot=mmap.PROT_READ)
for _ in sys.stdin: print(pages[0])' $file; }
reader=$!
sees() { local got; echo >&"${READER[1]}"; read -rt 60 got <&"${READER[0]}"; [ "$got" = "$1" ] || wrong "the mapping has '$got' after write $1"; }
write() { timeout 100 qemu-io -f raw -c "write -q -f -P $1 0 4k" "$2" & writer=$!; }
ends() { wait "$writer" || wrong "a write failed"; }
write 1 "$URI"; ends; sees 1
write 2 "$URI"; ends; sees 2
write 3 fs.raw; ends; sees 3
[ "$CONTROL" = 1 ] && right "the mapping has every write"

umount -l fs2.raw; attach; : >n1.log; write 4 "$URI"
await 60 sh -c "grep -q 'a write waits' n1.log || ! kill -0 $writer"
kill -0 "$writer" 2>/dev/null || sees 4
kill "$reader"; ends
right "no write has returned before the mapping had it"
