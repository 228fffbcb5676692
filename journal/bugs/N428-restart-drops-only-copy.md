# N428: a restart on a nearly full btrfs destroyed the only copy of acknowledged writes

## Who found it

A model tester, working on the disks part. No release had it.

## How it showed

The device failed one sync and recovered. The restarted node then lost the unflushed writes, which were still in memory, and refused
the disk. It also showed once on ext4 with `data=journal`.

## Cause

The first fix of [N301](N301-full-btrfs-refuses-sound-disk.md). `File.Stored` dropped a file's pages once a direct read had matched
them, and there a direct read can come from those very pages.

## Fix

`Stored` drops nothing, and believes a direct read only on XFS, where it always goes to the device.

## Test

`test/known/fixed/n428-*.sh`, which fails without the fix.

## Cost

None, since N301 has another fix.

## Tried or weighed, and dropped

Holding the bytes while their pages are dropped does not help: if the device turns out to lack them, putting them back takes the room
that is missing.
