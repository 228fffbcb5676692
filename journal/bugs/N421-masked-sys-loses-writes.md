# N421: in a container, a crashed file system lost writes unnoticed

## Who found it

A model tester, working on the disks part.

## How it showed

As [N290](N290-crashed-file-system-loses-writes.md), with `/sys/dev/block` masked: ext4 crashed and was mounted again, and the guest
read older data than it had written, with no error.

## Cause

The mounting could not be found out, and two unknown mountings counted as the same.

## Fix

The device's name also comes from `/proc/partitions`. If the mounting of ext4, XFS or F2FS is still hidden, as with no `/sys` at all,
the overlay flushes each change before it is acknowledged, so a crash has nothing to lose.

## Test

`TestMountingChangesOnlyWhenTheFileSystemIsMountedAnew` masks both, and `TestACrashThatWouldGoUnnoticedLosesNoAcknowledgedWrite` covers
the flushes. Both fail without the fix.

## Cost

A node that cannot see `/sys/fs` makes two syncs for each write, and says so in its log. None elsewhere.

## What was tried or weighed

Counting an unknown mounting as a new one would refuse every live guest's disk after a crash of the node alone.
