#!/usr/bin/env bash
# X171, promise 5: a disk is deleted only as documented, and `detach --keep` on a kept disk leaves it. After a job's commit, run looks
# whether someone has kept the disk, and then discards it. A `detach --keep` in between exits 0 with a URI, and the disk is deleted.
# Cause: runCommand.end (internal/cli/run.go) makes two calls, keptAnew and the discard, and the first misses a keep that is still
# being saved. strace only makes the gap easy to hit. CONTROL=1 keeps the disk before run looks.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
strace -f -o trace -s 400 -e trace=write -e inject=write:delay_enter=100ms \
  "$SB" run rc1 --vm vm --commit rc2 -- qemu-io -f raw -c 'write -P 7 0 64k' '{uri}' >job.log 2>&1 & job=$!
await 20 disk vm .job || broken job
if [ "$CONTROL" = 1 ]; then await 40 disk vm .kept || broken "no commit"
else until grep -q 'discard..:true' trace; do kill -0 $job 2>/dev/null || right "run makes no such call"; done; fi
kill -STOP $job; sb detach vm --keep; code=$?; kill -CONT $job; wait $job
[ $code = 0 ] || right "detach --keep exited $code"
disk vm .kept >/dev/null || wrong "detach --keep exited 0 and printed a URI, and run then deleted the disk"
right "the disk stays"
