#!/usr/bin/env bash
# N1578: Promise 6 (S2): when an image is called bootable, the origins "know of no damage to the reused pieces".
# Both origins know that a piece of rc1 is lost: `images --check` has said so, and `images` shows 0/2. A plain publish of an overlay on rc1
# is rightly refused. With --early it says `bootable`, spends the name and starts the waiting jobs, on an image that cannot be read.
# Cause: origin/upload.go, Origin.ready: the extent Indexed looks only at store.MissingPages, and the pieces that a delta (--base, or a
# noted backing file) takes over are never asked about, so nothing looks at them before the name is bound.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05

farm $A $B; origin A; origin B
head -c 40M /dev/urandom >rc1.raw
pub rc1
qemu-img create -q -f qcow2 -b rc1.raw -F raw rc2.qcow2 && qemu-io -c "write -P 1 4M 64k" rc2.qcow2 >/dev/null || broken overlay
qemu-img rebase -u -F raw -b "rc1@$("$SB" publish rc1.raw --format raw --name rc1 2>/dev/null | tail -n 1)" rc2.qcow2 || broken rebase
if [ "$CONTROL" != 1 ]; then
  python3 - <<'P' || broken "the piece was not found in both stores"
import glob
want, hits = open('rc1.raw', 'rb').read()[20 << 20:][:64], 0
for pack in glob.glob('s[AB]/packs/*'):
    with open(pack, 'r+b') as f:
        at = f.read().find(want)
        if at >= 0: f.seek(at); f.write(b'X' * 64); hits += 1
assert hits == 2
P
  "$SB" images --check >check.log 2>&1 && broken "the check found no damage"
  known() { [ "$("$SB" images --json | jq '.[0].origins | length')" = 0 ]; }
  await 15 known || broken "the origins do not show the damage"
fi
rm rc1.raw
"$SB" publish rc2.qcow2 --base rc1 --name rc2 --early >rc2.out 2>rc2.log; code=$?
[ $code = 0 ] && right "rc2 is published"
bootable rc2 || [ -n "$(stage rc2)" ] || right "rc2 was refused before it got its name"
wrong "rc2 was called bootable, although every origin knew that it had no sound copy of a reused piece (exit $code):
$(grep '^bootable' rc2.log)
$("$SB" images)"
