# N1760: small racks with full caches hold no whole copy between them

## Who found it

A model tester of [the fixes to backups, keys and reads](../testing/fixes-of-backups-keys-and-reads.md).

## How it showed

Three racks of two hosts had room for one copy of an image, and not for three. `warm` said so, but with the origin stopped, a guest's read
hung although the hosts held twice the image's size. 0.5.0 served it. No release has this bug.

## Cause

The fix of N1702 enlarged the shares. A share that does not fit is cut off in the order of the image, so every host lacked the same end.

## Fix

A host takes its share of the row first. It adds its part of the rack's own copy only if all of that fits, and otherwise still reports that
it has no room.

## Cost

A rack that cannot hold a whole copy holds no more than it did in 0.5.0.

## Test

`test/system/warming/small-racks-hold-a-copy-together.sh` and `TestAHostWithNoRoomForItsRacksCopyKeepsItsShareOfTheRow`.
