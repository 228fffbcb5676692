#!/usr/bin/env bash
# Open bug.
# N2871: if a file loses both its processes while drop-pages waits for a read, its readers hang. CONTROL=1 begins no drop.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
waits_for_page() { grep -q folio "/proc/$1/wchan"; }
dropper_waits() { waits_for_page "$(pgrep --ns $$ --nslist net -x drop-pages)"; }
exec 5<>fs.raw
kill -STOP "${PID[1]}"
dd of=/dev/null count=1 <&5 2>/dev/null & reader=$!
wait_for waits_for_page $reader
if [ "$CONTROL" != 1 ]; then # the pages of a killed program's hole are dropped
  fallocate --punch-hole --length 4096 fs.raw 5<&- & puncher=$!
  wait_for grep -q " 0x3 0x0 0x1000 " /proc/$puncher/syscall
  stat fs.raw >/dev/null # the server takes requests in their order
  kill -9 $puncher
  wait_for dropper_waits
fi
kill_both
await 10 ended $reader && right "the reader has failed"
umount --force --no-canonicalize "$W/fs.raw" 2>/dev/null # the file is in use, so this only ends its requests
wait_for ended $reader
wrong "the reader hung until the file was unmounted by force"
