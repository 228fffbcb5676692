# N207: a copy of the whole disk that stalled became the hot set

## Who found it

A model tester, working on the core.

## How it showed

A program copied the disk in order and stalled for 7 s. Every host then fetched the part before the stall at each attach.

## Cause

A profile is handed in at any lull, when a copy cannot yet be told by its extent, and nothing takes one back.

## Fix

Reads that have swept the disk from its start, as far as they have got, are handed in only at the detach, when a copy is known for
one.

## Test

`TestACopyThatStallsHandsInNoProfile`. It fails without the fix.

## Cost

A guest that really starts by reading 512 pieces in order, and nothing else, gives its profile only at its detach.
