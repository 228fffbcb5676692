#!/usr/bin/env bash
# N1700: L9, L17: `nohup swarmboot run --commit -- qemu-system-x86_64 ... &` gets HUP with its process group, as at a logout. QEMU catches HUP even
# under nohup, and exited 0 in mid-guest, so `run` published the half-built disk. The guest must run on, and a TERM must still cancel the job.
# Cause: the command shared the process group of `run`, which ignores the signal.
# CONTROL=1 leaves the HUP out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1; mkfifo monitor
setsid env --ignore-signal=HUP "$SB" run rc1 --data n1 --commit rc2 -- \
  qemu-system-x86_64 -m 32 -display none -nodefaults -S -drive '{drive}' -monitor stdio <monitor >job.log 2>&1 & job=$!
exec 3>monitor; trap '' PIPE
await 30 grep -q '(qemu)' job.log || broken "the guest"
[ "$CONTROL" = 1 ] || kill -HUP -- "-$job"
echo 'info status' >&3; await 30 grep -Eq 'VM status|terminating' job.log || broken "the monitor"
kill -TERM -- "-$job"; wait $job; code=$?
grep -q 'terminating on signal 15' job.log || wrong "the HUP ended the guest, and run exited $code"
[ $code = 143 ] || wrong "a cancelled job exited $code"
"$SB" inspect rc2 >/dev/null 2>&1 && wrong "a cancelled job's disk is published"
right "the guest outlasted the HUP, and the TERM cancelled the job"
