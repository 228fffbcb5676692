# N77: a paused node failed reads as it woke

## Who found it

A model tester, working on the machines, core part.

## How it showed

After a pause of 65 s in which its link had broken, a node gave EIO at once, with the origin up.

## Cause

`--read-patience` ran on the clock, also while the node did not.

## Fix

A tick that comes late moves each reader's patience on by as much.

## Test

The scenario `patience-stops-with-the-host`, which fails with its rule switched off.

## Cost

A starved host gives up later than `--read-patience`.
