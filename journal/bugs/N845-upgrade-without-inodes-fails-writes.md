# N845: guests' writes failed after an upgrade on a host with no inodes

## Who found it

A model tester, working on the disks part. It came with receipts, and was never released.

## How it showed

13 of 20 running guests got ENOSPC for every write, with 900 MB free. Under 352526e all went on.

## Cause

A disk's first write needs a new file for its receipt, and the guests' half of the reserve has eight.

## Fix

A write for whose receipt there is no room is flushed instead, so the mark covers it. An unsynced disk is synced from then on, since its
mark could be lost with its records.

## Test

`TestAWriteWithNoRoomForItsReceiptIsFlushed`.

## Cost

Such a disk's writes are slow until there is room. Every write reads two more counters.
