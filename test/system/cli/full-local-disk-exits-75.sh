#!/usr/bin/env bash
# N2483: export, backup and publish exited 1 on a full disk of their own machine, although the same command succeeds once there is room.
# CONTROL=1 leaves the disk empty.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; pub rc1
head -c 8M /dev/urandom >rc2.raw && qemu-img convert -f raw -O qcow2 rc2.raw rc3.qcow2 && gzip -1 rc3.qcow2 || broken sources
mkdir fs && mount -t tmpfs -o size=2M none fs || broken mount
each() {
  "$@" export rc1 fs/out.raw
  "$@" backup --store sA --out fs/backup
  TMPDIR=$W/fs "$@" publish rc2.raw --format raw --name rc2 --early
  TMPDIR=$W/fs "$@" publish rc3.qcow2.gz --name rc3
}
is_full() { exits 75 "$@"; grep -q 'no space left' said || broken "$(cat said)"; }
succeeds() { await 20 "$SB" "$@" || broken "the repeat of $*"; }
[ "$CONTROL" = 1 ] || each is_full
mount -o remount,size=128M fs || broken remount
each succeeds
right "each exits 75, and succeeds with more room"
