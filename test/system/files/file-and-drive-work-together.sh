#!/usr/bin/env bash
# N1613: H1, D4, W9: each placeholder gives a working form of each disk, and only a second process's writes are refused.
# One QEMU takes the first disk as {drive} and a further one as {file:data}. Once it has written to either, all its writes to the other
# fail with EPERM. `run` accepts the command, logs no trouble and exits 0.
# Cause: node/clients has one writer for all of a VM's disks, and serve-files counts as another process than the QEMU that it serves.
# CONTROL=1 uses {drive:data}.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
node 1
[ "$CONTROL" = 1 ] && DATA='{drive:data}' || DATA='file={file:data},format=raw,if=virtio'
{ echo 'qemu-io virtio0 "write -P 1 0 64k"'; echo 'qemu-io virtio1 "write -P 2 0 64k"'; echo quit; } |
  timeout 60 "$SB" run rc1 --disk data=blank:1MiB -- \
    qemu-system-x86_64 -S -nodefaults -display none -monitor stdio -drive '{drive}' -drive "$DATA" >job.log 2>&1
code=$?
[ $code = 2 ] && [ "$CONTROL" = 0 ] && [ -w /dev/fuse ] && ! grep -aq '(qemu)' job.log && right "run refused to mix the forms"
grep -aq 'write failed' job.log && wrong "the only guest got \"$(grep -aom1 'write failed[^[:cntrl:]]*' job.log)\" on its second disk, and run exited $code"
[ $code = 0 ] && [ "$(grep -ac 'wrote 65536' job.log)" = 2 ] || broken "the guest"
right "the guest wrote to both disks"
