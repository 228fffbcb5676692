#!/usr/bin/env bash
# N1504: L11, L17: failed I/O makes `run` log "the disk is in trouble", and --commit refuses such a disk.
# A job's script writes to a further disk while its guest has the first one open. The node then fails every write of the guest with EPERM, but
# counts none: `trouble` is [], and `run --commit` publishes the disk without the guest's writes, moves the tag and exits 0.
# Cause: disk/device/session.go Check refuses the write at Claim, which node/boot/meter.go meteredPass.Claim does not count as a failure.
# CONTROL=1 lets that write finish before the guest starts.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
node 1
cat >job.sh <<'END'
seed() { qemu-io -f raw -c 'write -P 1 0 4k' "$SWARMBOOT_URI_SEED" >seed.log; }
[ "$CONTROL" = 0 ] || seed || exit 3
{
  until grep -q '(qemu)' guest.log 2>/dev/null; do sleep .05; done
  [ "$CONTROL" = 1 ] || seed
  echo 'qemu-io virtio0 "write -P 0x5a 0 1M"'; echo quit
} | timeout 60 qemu-system-x86_64 -S -nodefaults -display none -monitor stdio -drive "$SWARMBOOT_DRIVE" >guest.log 2>&1
END
timeout 90 "$SB" run rc1 --disk seed=blank:1MiB --commit rc2 --tag latest -- sh job.sh >job.log 2>&1; code=$?
grep -q '(qemu)' guest.log || broken "the guest"
if [ $code != 0 ]; then
  [ "$CONTROL" = 0 ] || broken "the job"
  "$SB" inspect rc2 >/dev/null 2>&1 && wrong "run exited $code, and yet published the disk"
  right "run exited $code, and published nothing"
fi
"$SB" export rc2 out.raw >export.log 2>&1 || broken export
qemu-io -r -f raw -c 'read -P 0x5a 0 1M' out.raw >/dev/null && right "the image has the guest's writes"
wrong "the guest got \"$(grep -aom1 'write failed[^[:cntrl:]]*' guest.log)\", but run logged trouble $(grep -c 'in trouble' job.log) times, published the disk without that write and exited 0"
