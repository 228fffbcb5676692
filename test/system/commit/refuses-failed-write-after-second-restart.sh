#!/usr/bin/env bash
# N1805, docs/hosts.md: --commit refuses a disk whose guest's requests may have failed.
# The node is away for longer than QEMU waits, and a write fails. It restarts once more before QEMU is back. `run --commit` publishes, and exits 0.
# Cause: the node compared the guest's patience with the last break alone.
# CONTROL=1 leaves the second restart out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; mkfifo monitor
"$SB" run rc1 --commit rc2 -- sh -c 'exec qemu-system-x86_64 -m 32 -display none -nodefaults -S -pidfile pid \
  -drive "${0%reconnect-delay=*}reconnect-delay=8,id=d" -monitor stdio' '{drive}' <monitor >job.log 2>&1 & job=$!
exec 3>monitor
write() { echo "qemu-io d \"write $1 4k\"" >&3; }
wrote() { write "$1"; grep -q "at offset $1" job.log; }
await 30 wrote 0 || broken "the guest"
stop 1; write 4096; await 30 grep -q 'write failed' job.log || broken "no write failed"
kill -STOP "$(cat pid)" # as if between two of its attempts, which are up to 16 s apart
node 1; [ "$CONTROL" = 1 ] || { stop 1; node 1; }
kill -CONT "$(cat pid)"
await 40 wrote 8192 || broken "the guest never came back"
echo quit >&3
wait $job && wrong "run published a disk whose guest's writes had failed"
grep -q cut_off job.log || broken "the job failed for another reason"
right "the disk is not published"
