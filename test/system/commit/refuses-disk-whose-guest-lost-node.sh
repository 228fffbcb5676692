#!/usr/bin/env bash
# N1503: L17, L11: --commit refuses a disk whose requests failed, "unless it was only slow", and `run` logs that trouble.
# The node restarts cleanly under a job whose hypervisor does not reconnect (the plain URI, or libvirt before 9.2). Every later write of the
# guest fails with EIO, and QEMU exits 0 as always. `run` has seen the restart, but logs no trouble, publishes the half-written disk and moves the tag.
# Cause: cli/trouble.go knows that the guest never came back (unheard), but cli/run.go report asks only for a job that failed, and then as a mere stall.
# CONTROL=1 leaves out the restart.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
node 1
cat >job.sh <<'END'
{
  echo 'qemu-io virtio0 "write -P 0x5a 0 1M"'; until grep -qs wrote guest.log; do sleep .05; done; touch half
  until [ -e go ]; do sleep .05; done
  echo 'qemu-io virtio0 "write -P 0x5a 1M 1M"'; echo quit
} | timeout 60 qemu-system-x86_64 -S -nodefaults -display none -monitor stdio -drive "file=$SWARMBOOT_URI,format=raw,if=virtio" >guest.log 2>&1
END
timeout 90 "$SB" run rc1 --commit rc2 --tag latest -- sh job.sh >job.log 2>&1 & RUN=$!
await 30 test -e half && grep -q '(qemu)' guest.log || broken "the guest"
[ "$CONTROL" = 1 ] || { stop 1; node 1; }
touch go; wait $RUN; code=$?
if [ $code != 0 ]; then
  [ "$CONTROL" = 0 ] || broken "the job"
  "$SB" inspect rc2 >/dev/null 2>&1 && wrong "run exited $code, and yet published the disk"
  right "run exited $code, and published nothing"
fi
"$SB" export rc2 out.raw >export.log 2>&1 || broken export
qemu-io -r -f raw -c 'read -P 0x5a 0 2M' out.raw >/dev/null && right "the image has the guest's writes"
wrong "the guest got \"$(grep -aom1 'write failed[^[:cntrl:]]*' guest.log)\", but run logged trouble $(grep -c 'in trouble' job.log) times, published the half-written disk and exited 0"
