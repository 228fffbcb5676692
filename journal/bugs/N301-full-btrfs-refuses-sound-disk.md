# N301: a full btrfs makes a restarted node refuse a sound disk (open)

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

The node was killed on a full btrfs while a guest had unflushed writes. The guest could not reconnect, and `detach --keep` exited 75,
until somebody made room. Nothing was lost. 352526e does the same.

## Cause

`settle` writes the unflushed records again, in case the kernel failed to. With copy-on-write that needs new room.

## Fix

Fixed only on XFS, where a copy of `vms` caused it ([N302](N302-full-host-cannot-keep-copied-disk.md)). On btrfs, no read says whether
the device has some bytes and also leaves them in memory if it has not.

## Test

`test/known/n301-*.sh` shows it.

## Cost

The disk waits for room.

## Tried or weighed, and dropped

Comparing a direct read, dropping the pages and reading once more passed the script. But it could destroy writes
([N428](N428-restart-drops-only-copy.md)), and was taken out.
