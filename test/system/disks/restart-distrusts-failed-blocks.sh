#!/usr/bin/env bash
# X175, promise 2: a restarted node takes pieces for durable whose blocks the device refused, if they share a large folio with a dirty block.
# dd leaves the segment's pages as a killed node could, with the same bytes. CONTROL=1 leaves the dirty blocks out.
. "${LIB:?}/preamble.bash"
mkdir fs fs-under && mount -t tmpfs -o size=400M under fs-under && truncate -s 320M fs-under/dev && mkfs.xfs -q fs-under/dev &&
  mount -o loop fs-under/dev fs && mkdir n1 fs/cache && ln -s "$W/fs/cache" n1/cache || broken mount
farm "$A"; origin A; SIZE=8M pub rc1; node 1 --cache-size 1GiB
uri=$("$SB" attach rc1 --vm v --data n1 --read-only) && same rc1.raw "$uri" && "$SB" detach v --data n1 >/dev/null || broken read
stop 1 A
segment=$(find fs/cache -type f -size +3M | head -n 1); cp "$segment" copy || broken "no large segment"
# The device loses the segment's third MiB, and has no room to take it again.
xfs_bmap "$segment" | tr -c '0-9\n' ' ' | tail -n +2 | while read -r _ first last at _; do
  from=$((first > 4096 ? first : 4096)) to=$((last < 6143 ? last : 6143))
  [ -z "$at" ] || [ $from -gt $to ] || echo $(((at + from - first) * 512)) $(((to - from + 1) * 512))
done >extents
wait_for umount fs && fallocate -l 320M fs-under/dev && mount -o loop fs-under/dev fs || broken remount
while read -r at length; do fallocate -p -o "$at" -l "$length" fs-under/dev; done <extents
fill fs-under
! dd if=copy of="$segment" bs=1M skip=2 seek=2 count=1 conv=notrunc,fdatasync 2>dd.log || broken "the write did not fail"
rm fs-under/filler
[ "$CONTROL" = 1 ] || dd if=copy of="$segment" bs=4k skip=767 seek=767 count=1 conv=notrunc 2>dd.log || broken dd
damaged() { "$SB" status --data n1 --json | jq -e '.cache.damaged > 0'; }
node 1 --cache-size 1GiB
await 60 damaged && right "the node has dropped the lost pieces"
stop 1; wait_for umount fs && mount -o loop fs-under/dev fs || broken remount
node 1 --cache-size 1GiB
await 15 damaged || broken "the device has lost nothing"
wrong "the node kept pieces that a remount lost"
