#!/usr/bin/env bash
# N2560: a node's folder was copied while a program had a --file mapped, and was later put back. A write through the socket then hung,
# though nobody had the file open. Cause: the copy brought back a lease that had been released. CONTROL=1 restores nothing.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
coproc READER { exec python3 -uc '
import mmap, os, time
pages = mmap.mmap(os.open("fs.raw", os.O_RDONLY), 4096, prot=mmap.PROT_READ); print(pages[0]); time.sleep(600)'; }
reader=$!; read -rt 60 _ <&"${READER[0]}" || broken reader
SIG=KILL stop 1; cp -a n1/vms/vm .; node 1 # a clean stop could let the release in first
ls vm/lease-* >/dev/null || broken "the copy has no lease"
kill $reader; wait $reader 2>/dev/null
await 60 sh -c "! ls n1/vms/vm/lease-* && '$SB' vms --data n1 --json | jq -e '.[0].clients == 0'" || broken "the file stays open"
stop 1
[ "$CONTROL" = 1 ] || { rm -r n1/vms/vm; mv vm n1/vms; }
node 1
timeout 60 qemu-io -f raw -c 'write -q -f 0 4k' "$URI" || wrong "a write through the socket does not return"
right "the write has returned"
