#!/usr/bin/env bash
# N2462: a file is served without root, and is then given to another user, as libvirt does. Once a program has mapped it,
# a write through the socket waits until the file is closed. Cause: the server drops the pages by having the file opened.
# Here root gives up its right to read every file. CONTROL=1 leaves the owner alone.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
cp "$SB" sb; SB=$W/sb
setpriv --bounding-set -dac_override,-dac_read_search "$SB" attach rc1 --vm vm --data n1 --file fs.raw >/dev/null || broken attach
. "$LIB/file.bash"
coproc READER { exec python3 -uc '
import mmap, os, time
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ); print(pages[0]); time.sleep(600)'; }
read -rt 60 _ <&"${READER[0]}" || broken reader
[ "$CONTROL" = 1 ] || chown 65534 fs.raw || broken chown
qemu-io -f raw -c 'write -q 0 4k' "$URI" & writer=$!
await 60 sh -c "grep -q 'a write waits' n1.log || ! kill -0 $writer"
kill -0 "$writer" 2>/dev/null && wrong "the write waits, although the file's server runs"
wait "$writer" || broken write
right "the write has returned"
