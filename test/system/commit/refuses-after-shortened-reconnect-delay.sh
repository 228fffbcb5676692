#!/usr/bin/env bash
# N1806, docs/hosts.md: --commit refuses a disk whose guest's requests may have failed.
# A job appends a shorter reconnect-delay to {drive}, and a write fails while the node restarts. `run --commit` publishes, and exits 0.
# Cause: the node read the first delay in the argument, and QEMU takes the last.
# CONTROL=1 gives only the shorter delay.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; mkfifo monitor
export DROPPED=; [ "$CONTROL" != 1 ] || DROPPED=',file.reconnect-delay=*'
"$SB" run rc1 --commit rc2 -- sh -c 'exec qemu-system-x86_64 -m 32 -display none -nodefaults -S \
  -drive "${0%$DROPPED},id=d,file.reconnect-delay=1" -monitor stdio' '{drive}' <monitor >job.log 2>&1 & job=$!
exec 3>monitor
write() { echo "qemu-io d \"write $1 4k\"" >&3; }
wrote() { write "$1"; grep -q "at offset $1" job.log; }
await 30 wrote 0 || broken "the guest"
stop 1; write 4096; await 30 grep -q 'write failed' job.log || broken "no write failed"
node 1
await 40 wrote 8192 || broken "the guest never came back"
echo quit >&3
wait $job && wrong "run published a disk whose guest's writes had failed"
grep -q cut_off job.log || broken "the job failed for another reason"
right "the disk is not published"
