# N76: with no origin, a cache's stall of 1 s failed a read

## Who found it

A model tester, working on the machines part.

## How it showed

The read waited for all of its patience and gave EIO, though the piece was in the cache and the disk had long been back.

## Cause

`Swarm.Get` asked the cache once, and then only the network.

## Fix

A read that waits asks the cache again: every 250 ms if the piece is listed, and otherwise every 2 s, since the cache may still
have been opening.

## Test

`TestWithNoOriginAReadOutlastsAStallOfTheCache`. It fails on 352526e.

## Cost

A timer for each piece that a guest waits for.
