# N477: the space left for guests stood still on a full disk

## Who found it

A model tester, working on the jobs part. It came with the fix of N471.

## How it showed

A disk filled between two probes, and `guest_bytes` stayed at 8 GB.

## Cause

It was measured in the last step of the probe, which a full disk does not reach.

## Fix

Every probe begins with that step.

## Test

`TestTheSpaceForGuestsIsThatOfTheirOwnVolume`.

## Cost

None.
