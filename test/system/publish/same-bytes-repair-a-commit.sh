#!/usr/bin/env bash
# N2143, promise 6: publishing the same bytes repairs an image that has lost a piece. If `commit` made the image, publishing its
# own export exits 1 with "already names other bytes", so nothing repairs it once the VM's disk is gone.
# CONTROL=1 makes the image with `publish`.
. "${LIB:?}/preamble.bash"
# The bytes are fixed, since with some the commit happens to be cut as a whole disk is.
noise() { python3 -c 'import hashlib, sys; sys.stdout.buffer.write(hashlib.shake_128(sys.argv[1].encode()).digest(int(sys.argv[2]) << 20))' "$@" >"$1"; }
noise base.raw 4; noise change 2
farm $A; origin A; node 1; pub base
uri=$("$SB" attach base --vm job --data n1) && qemu-io -f raw -c 'write -s change 1M 2M' "$uri" >/dev/null || broken "the guest's write"
if [ "$CONTROL" = 1 ]; then
  qemu-img convert -f raw -O raw "$uri" golden.raw && pub golden
else
  await 10 "$SB" commit job --data n1 --name golden
fi && "$SB" export golden saved.raw >export.log 2>&1 || broken "making golden"
stop 1 A
pack=$(find sA/packs -type f -size +1M | sort | tail -n 1)
dd if=/dev/zero of="$pack" bs=4k seek=16 count=1 conv=notrunc status=none || broken "damaging the pack"
"$SB" verify --store sA --origins none >verify.log 2>&1 && broken "the damage does not show"
origin A
exits 0 publish saved.raw --format raw --name golden
exits 0 export golden again.raw
cmp -s saved.raw again.raw || wrong "golden has other bytes"
printf x | dd of=again.raw bs=1 seek=4194303 conv=notrunc status=none; printf y | dd of=again.raw conv=notrunc status=none
cmp -s saved.raw again.raw || exits 1 publish again.raw --format raw --name golden
right "the same bytes have repaired golden"
