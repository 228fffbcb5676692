#!/usr/bin/env bash
# X104, promise 6: a name is given only to bytes that are proven. rc3.qcow2 is an overlay on rc2.qcow2, which is one on rc1.qcow2.
# Where the backing files are absent, `publish rc3.qcow2 --base rc1` exits 0, and spends the name on a disk that never existed.
# Cause: input.openBase (internal/image/publish/base.go) can check the base only by a note of a backing file that is present.
# CONTROL=1 gives --base rc2, and has the overlay record rc2's digest. That must be published.
. "${LIB:?}/preamble.bash"
farm $A; origin A; head -c 4M /dev/urandom >first.raw; mkdir elsewhere
qemu-img convert -f raw -O qcow2 first.raw rc1.qcow2 && await 20 sb publish rc1.qcow2 --name rc1 || broken rc1
for n in 2 3; do
  qemu-img create -q -f qcow2 -b rc$((n - 1)).qcow2 -F qcow2 rc$n.qcow2 && qemu-io -c "write -P $n ${n}M 64k" rc$n.qcow2 >said || broken overlay
done
sb publish rc2.qcow2 --follow-backing --name rc2 && qemu-img convert -O raw rc3.qcow2 rc3.raw && mv rc3.qcow2 elsewhere || broken rc2
base=rc1; [ "$CONTROL" = 1 ] && base=rc2 && qemu-img rebase -u -F raw -b "rc2@$(grep -xE '[0-9a-f]{64}' said)" elsewhere/rc3.qcow2
sb publish elsewhere/rc3.qcow2 --base $base --name rc3 || { [ "$CONTROL" = 1 ] && wrong "$(cat said)"; right "refused: $(cat said)"; }
gives rc3 rc3 && right "rc3 has the overlay's disk"
[ -s got.raw ] || broken export
wrong "publish --base $base exited 0, and $(cmp -l got.raw rc3.raw | wc -l) bytes of rc3 differ from the overlay's disk"
