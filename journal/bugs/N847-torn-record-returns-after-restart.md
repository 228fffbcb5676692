# N847: a failed write was read in place of the next, after a restart

## Who found it

A model tester, working on the disks part.

## How it showed

As N427, on an unsynced disk on XFS with blocks of 64 KiB, with a restart of the node between the failed write and the next.
352526e does the same.

## Cause

The failed record was cut off at once, but the cut was synced only before the next record. Only the node's memory knew that this sync
was due, since opening found nothing after the log.

## Fix

The cut leaves one byte of a torn record, until the next record overwrites it. So every opening finds the file longer than the log.

## Test

`TestATornRecordThatTheDeviceTookNeverPassesForTheNext`, whose two new cases fail without it.

## Cost

None. The format already allows a torn record after the log.

## What was tried or weighed

Treating every opened log as torn also works, but has each unsynced disk sync up to 16 MiB after each restart of the node.
