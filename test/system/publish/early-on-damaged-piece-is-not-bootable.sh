#!/usr/bin/env bash
# X113, promise 6: a piece of rc1 has rotted on the only origin. An --early overlay on rc1, whose backing file is gone, can never be
# completed, and yet it took its name. Cause: it was bound before any origin had read the reused pieces. CONTROL=1 leaves out --early.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1
digest=$("$SB" publish rc1.raw --format raw --name rc1 2>&1 | grep -oE '[0-9a-f]{64}' | tail -n 1)
qemu-img create -q -f qcow2 -F raw -b rc1.raw rc2.qcow2 && qemu-io -c 'write -P 7 0 64k' rc2.qcow2 >/dev/null &&
  qemu-img rebase -u -F raw -b "rc1@$digest" rc2.qcow2 || broken overlay
python3 - sA/packs/* <<'P' || broken "the piece is not in the store"
import sys
want, hits = open('rc1.raw', 'rb').read()[3 << 20:][:64], 0
for pack in sys.argv[1:]:
    with open(pack, 'r+b') as f:
        at = f.read().find(want)
        if at >= 0: f.seek(at); f.write(b'X' * 64); hits += 1
assert hits
P
early=(--early); [ "$CONTROL" = 1 ] && early=()
"$SB" publish rc2.qcow2 --base rc1 --name rc2 "${early[@]}" >publish.log 2>&1 && broken "the damage went unnoticed"
grep -q '^bootable' publish.log && wrong "an image that nothing can complete was called bootable: $(cat publish.log)"
grep -qE 'damaged|not all in the store' publish.log || broken "it failed for another reason"
pub rc2
right "the name is free: $(cat publish.log)"
