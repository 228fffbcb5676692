# N141: a restart of the node reopened a finished boot

## Who found it

A model tester, working on the watch part.

## How it showed

A guest read only old pieces, and its boot of 2 s became 20 s.

## Cause

The node saved how many pieces had been read, and not which.

## Fix

Until the boot is over, `boot.json` has their offsets, and those do not count again. A boot in a lull without them is over.

## Test

`TestPiecesThatAreReadAgainAfterARestartAreNotNew`.

## Cost

About 12 bytes for each piece read, at most 65,536 a run, written at each lull and held in memory after a restart.

## Tried

Ending every boot that is in a lull at a restart was considered, and not built: it understates a boot that then goes on.
