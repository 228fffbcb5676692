# N1: a restart forgot a failed sync

## Who found it

Model testers, working on the disks and machines parts.

## How it showed

The host's device failed to write a guest's acknowledged writes, and their pages left memory. After a restart of the node the
guest reconnected, its flush succeeded, and it read older data.

## Cause

The failure was remembered only in memory, and a killed node may never have seen it. Recovery took the lost records for a torn
tail, which only a power loss should leave.

## Fix

Before a write is acknowledged, it lengthens a sparse file, the *receipt*, whose name has the boot ID and the file system's
mounting. Recovery refuses a log that ends before a receipt of this boot, and the refusal says how to go on with the flushed data.
So a disk is refused only on proof of a loss: one whose pages are still in memory is written again and served.

A file system that is mounted anew is [N290](N290-crashed-file-system-loses-writes.md).

On ext4 the lost pages give EIO and not zeros, which refused the disk even once nobody counted on them. An unreadable record now
ends the replay if it is past an exact mark ([X2](X2-damaged-tail-unnoticed.md)) and past the receipts.

## Test

`TestFailedSyncsFollowedByRestarts` is a seeded model: `crashfs` fails write-backs as Linux does, and the overlay is closed or
killed, with or without the pages being evicted. Also `TestLostUnflushedWritesAreRefusedUntilThePowerGoes` and
`TestAnUnreadableTailIsCutOnlyIfNobodyCountsOnIt`. All three fail on 352526e.
`TestARemountExcusesLostWritesOnlyOnceTheGuestHasGone` covers the mounting.

## Cost

One `ftruncate` for each record, and one more descriptor for each disk that is written to. A disk that has lost unflushed writes
needs an operator, or a restart of the host.

## What was tried or weighed

- Saving the log's end when a sync fails misses a node that is killed first, and writes to the device just when it fails.
- A position in a file's contents is a page like the log's, and is lost with them. Names and lengths go through the file system's
  journal, whose failure stops the file system.
