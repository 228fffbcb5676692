# N220: one guest's trims filled its host

## Who found it

A model tester, working on the clients part.

## How it showed

A guest that had been refused at its share of the host's disk went on trimming, until a neighbour's first write got ENOSPC.

## Cause

Any trim could skip the share and use half of the host's reserve, though it might free nothing. Nor was room kept for the next
checkpoint.

## Fix

Only a trim that frees at least 4 KiB skips the share ([N221](N221-full-overlay-cannot-be-trimmed.md)). An overlay also leaves its
next checkpoint's size free.

## Test

`TestTrimsThatFreeNothingTakeNoMoreOfTheHostThanWrites`. It fails on 352526e.

## Cost

A guest at its share gets ENOSPC for a trim of unwritten blocks.
