# N231: an overlay kept its garbage for good after its host had been full

## Who found it

A model tester, working on the clients part.

## How it showed

A guest trimmed most of its data while the host's disk was full. With room again, 38 MiB of live data still took 1.2 GiB.

## Cause

Garbage that a compaction has left is excused, so that passes are not repeated in vain. That included garbage which it had merely
lacked the room to get at.

## Fix

Such a compaction notes the room that it wanted. The overlay looks for that much each second, and then counts the garbage again.

## Test

`TestGarbageThatAFullHostKeptGoesOnceThereIsRoom`. It fails on 352526e.

## Cost

One `statfs` a second for such an overlay, while the host is full.
