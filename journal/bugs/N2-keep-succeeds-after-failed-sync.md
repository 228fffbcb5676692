# N2: `detach --keep` succeeded on data that never reached the device

## Who found it

A model tester, working on the disks part.

## How it showed

`detach --keep` of a job's disk failed on a device error, and succeeded after a restart. After a remount the flushed writes were
gone.

## Cause

The failed sync left the pages clean. Recovery writes again only what is past the mark, and an unsynced overlay moves its mark
without syncing. So the second sync had nothing to write.

## Fix

`MakeDurable` reads, checks and writes again every record, the checkpoint and the mark before it syncs them. It fails if any is
damaged. It shares this with recovery ([N14](N14-restart-refuses-sound-disk.md)).

## Test

`TestMakeDurableAfterAFailedSyncAndARestart`. It fails on 352526e.

## Cost

Keeping a job's disk reads and writes its whole log, even the parts that the kernel had already written. The guest's flushes wait
meanwhile. A job's disk with a damaged record cannot be kept.

## What was tried or weighed

Repeating every failed sync after a rewrite is sound, but promise 5 has writes fail after a failed sync, and
`TestADiskThatCannotBeSyncedIsNotKept` holds the node to that. So only a file from before the overlay was opened gets a second
try.
