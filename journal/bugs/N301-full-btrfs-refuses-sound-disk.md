# N301: a full btrfs makes a restarted node refuse a sound disk

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

The node was killed on a full btrfs while a guest had unflushed writes. The guest could not reconnect, and `detach --keep` exited 75,
until somebody made room. Nothing was lost. 352526e does the same.

## Cause

`settle` writes the unflushed records again, in case the kernel failed to. With copy-on-write that needs new room.

## Fix

Where room is short, records that the device already holds are only checked. On XFS a direct read shows that
([N302](N302-full-host-cannot-keep-copied-disk.md)). On btrfs `File.Stored` clones the file into one with no name, and compares the two.
The clone has the file's blocks on the device and none of its pages, so it shows what the device took, and nothing is dropped from memory.

## Test

`test/known/fixed/n301-*.sh`, which fails without the fix. `n428-*.sh` shows that bytes which the device refused are neither lost nor
taken for stored.

## Cost

A nearly full btrfs reads the unflushed records from the device at a restart. Records that the device did refuse still wait for room.

## Tried or weighed, and dropped

Comparing a direct read, dropping the pages and reading once more passed the script. But it could destroy writes
([N428](N428-restart-drops-only-copy.md)), and was taken out.
