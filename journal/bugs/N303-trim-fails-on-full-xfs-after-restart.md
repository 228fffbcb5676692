# N303: a trim fails on a full XFS after the node's restart

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

A guest that had outlived a restart on a full XFS got ENOSPC for a trim of 100 MiB. Without the restart it succeeded.

## Cause

The first change after each `Open` creates a receipt, which N1's fix added, and XFS makes no file when it is nearly full.

The same stopped a trim that began a new segment, and the checkpoint without which a trim frees nothing.

## Fix

These draw on the node's reserve: the receipt, the mark, a new segment's name, the cutting of a torn tail, and a checkpoint of up
to 256 KiB that frees more than it takes. A guest's records never do, so no guest can use the reserve up.

## Test

`TestAGuestCanTrimWhereNoFileCanBeMade` and `test/known/fixed/n303-*.sh`. Both fail without the fix, and both check that the room
comes back.

## Cost

None until the disk is full. A program that takes whatever is freed can then get the reserve through a guest's trims too. An overlay
of over about 8,000 separate ranges still needs room for its checkpoint before a trim gives any back.

## What was tried or weighed

Keeping the last receipt over a restart would not help a disk that was closed, or that an earlier release wrote.
