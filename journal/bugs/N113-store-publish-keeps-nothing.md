# N113: an interrupted `publish --store` kept nothing

## Who found it

A model tester, working on the origins part.

## How it showed

It exited 75, and the repeat started again.

## Cause

Its packs were committed only at the end.

## Fix

An interruption commits what has been written.

## Test

`TestAnInterruptedPublishKeepsItsPieces`. `TestFailuresLeaveNothingHalfMade` asserted the bug, and asks of an interruption that it
leave no record and no staged file.

## Cost

The pieces take room for a day, as those of `--to` do.

## Tried or weighed, and dropped

Committing each full pack would also outlive `kill -9`, but a publish that is refused, or that fills the disk, would then leave its
packs for a day.
