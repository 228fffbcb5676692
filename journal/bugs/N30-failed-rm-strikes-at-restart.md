# N30: an rm that failed took effect at the next restart

## Who found it

A model tester, working on the origins part.

## How it showed

`rm` failed on a full disk. The image was tagged and booted, and was removed at the origin's next start.

## Cause

The tombstone was written before `catalog.json`, and read as a removal at the start.

## Fix

The write of `catalog.json` is the whole change, and tombstones follow it. If the file was replaced and its folder's sync failed,
the origin writes the old state back, and the error says whether that worked. [One authority for names](../one-authority.md) has the
design.

## Test

`TestAnRmThatFailsHasNoEffectLater`, and `failWrites` in the simulation.

## Cost

None.

## Tried or weighed, and dropped

Ignoring tombstones at the start would bring removed names back with a damaged catalogue. So one that the last release left after a
failed `rm` still counts, at the upgrade's restart.
