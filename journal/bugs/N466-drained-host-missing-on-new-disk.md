# N466: a drained host was `missing` on a replaced origin

## Who found it

A model tester, working on the jobs part.

## How it showed

A host was drained and switched off. After both origins' disks were replaced, `farm` called it missing.

## Cause

Origins expect every host of the catalogue, and only `racks.json`, which they do not share, knew of the drain.

## Fix

A host's statement says whether it is drained.

## Test

`TestAnOriginThatNeverMetADrainedHostDoesNotMissIt`.

## Cost

One statement for each drain. A host of an earlier release does not say.
