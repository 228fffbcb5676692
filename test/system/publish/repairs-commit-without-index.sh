#!/usr/bin/env bash
# N2145, promise 6: publishing the same bytes repairs a lost image. If `commit` made it and its index is lost too, publishing its
# export is refused, since only that index said where the pieces end. CONTROL=1 makes the image with `publish`.
# Open bug.
. "${LIB:?}/preamble.bash"
# The bytes are fixed, since with some the commit happens to be cut as a whole disk is.
noise() { python3 -c 'import hashlib, sys; sys.stdout.buffer.write(hashlib.shake_128(sys.argv[1].encode()).digest(int(sys.argv[2]) << 20))' "$@" >"$1"; }
noise base.raw 4; noise change 2
farm $A; origin A; node 1; pub base; ls sA/packs >old
uri=$("$SB" attach base --vm job --data n1) && qemu-io -f raw -c 'write -s change 1M 2M' "$uri" >/dev/null || broken "the guest's write"
if [ "$CONTROL" = 1 ]; then
  qemu-img convert -f raw -O raw "$uri" golden.raw && pub golden
else
  await 10 "$SB" commit job --data n1 --name golden
fi && "$SB" export golden saved.raw >export.log 2>&1 || broken "making golden"
stop 1 A
find sA/packs -type f | grep -vFf old | xargs rm || broken "deleting the packs"
origin A
exits 0 publish saved.raw --format raw --name golden
right "the same bytes have repaired golden"
