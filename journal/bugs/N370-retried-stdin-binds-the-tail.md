# N370: a second try at `publish -` bound only the disk's tail

## Who found it

A model tester, who was given the fixes for lost data to break.

## How it showed

In `retry swarmboot publish - --name rc1 <disk.raw`, the first try exited 75 when its origin was killed. The second exited 0, and
bound the name to the last third of the disk. 352526e did not do this.

## Cause

N61's fix made `publish` start at the descriptor's position. But `publish` itself moved that position, to measure the file and to
ask for holes, and the shell shares it between tries.

## Fix

The position never moves. The size comes from `fstat` or `BLKGETSIZE64`, and holes are asked of a second descriptor, opened
through `/proc`.

## Test

`TestPublishingNeverMovesStandardInput`. It fails without the fix.

## Cost

Where the file cannot be opened again (no `/proc`, or standard input that the user may not open), its holes are read as zeros.

## What was tried or weighed

Putting the position back at exit would miss a kill.
