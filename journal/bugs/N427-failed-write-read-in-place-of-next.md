# N427: a failed write was read in place of the next

## Who found it

A model tester, working on the disks part.

## How it showed

A write got ENOSPC. The next, to another place, was acknowledged, but the device failed to take it and its pages left memory.
A read of that place gave the failed write's bytes, with no error. 352526e does the same.

## Cause

A failed record stayed in the file, and the next went to the same position. A chunk's checksum covers only the salt and the position.

## Fix

A record whose write fails is cut off at once, and nothing is appended until that has worked. A record that was written whole stays in
the log and the map even if its receipt fails, so its position is never used again.

The cut is also synced before the next record, even for an unsynced disk: where blocks are over 4 KiB, a whole chunk fits in the block
that the cut keeps. The same goes for a torn record that opening finds.

## Test

`TestAFailedWriteNeverPassesForTheNext`, whose three cases fail without the cut, and
`TestATornRecordThatTheDeviceTookNeverPassesForTheNext`, whose cases all fail without the sync.

## Cost

One sync of the last segment before the write that follows a failed one, or a restart that found anything after the log. If it fails,
writes fail until the disk is opened again, as after any failed sync.

## What was tried or weighed

Tying each chunk's checksum to its record would change the format, and the map would have to hold what it is tied to.
Starting a new segment needs no sync, but takes an inode from a host that is probably full.
