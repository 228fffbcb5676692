# N848: on XFS, overlays and the cache exceeded their limits

## Who found it

A model tester, working on the disks part.

## How it showed

On XFS with default options, a guest under `--overlay-limit 2GiB` got ENOSPC at 1,550 MiB, and its overlay took 2,700 MiB.
Under `--cache-size 1GiB` the cache took 1,836 MiB. 352526e does the same.

## Cause

XFS sets room aside past the end of a growing file, and keeps it for five minutes while the file is open. Segments stay open.

## Fix

On XFS the node punches a hole past a segment's end: the overlay when a segment is full, and the cache after each write.

## Test

`test/system/space/xfs-preallocation-stays-in-limit.sh`.

## Cost

On XFS only, an `fstat` and an `fallocate` for each segment of an overlay and each batch of the cache. The segment that an overlay is
filling still has room set aside. That fits in the four segments' room that guests' writes leave under the limit.

## What was tried or weighed

Truncating a file to its length frees the room too, but XFS then writes the file out and waits, which an unsynced disk must not do.
Closing a descriptor frees it only once in a file's life.
