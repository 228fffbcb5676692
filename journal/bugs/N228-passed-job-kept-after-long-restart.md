# N228: a job that passed while its node was away was kept for good

## Who found it

A model tester, working on the clients part.

## How it showed

After 15 s `run` exited 0, the node later counted the job as failed, and the next job of that name was refused.

## Cause

`run` had no way to leave word.

## Fix

It leaves an empty file in `passed/`, named after the disk's ID. The node believes it only if its owner may end that disk. Without
a note, as on a full disk, the job still counts as failed, which deletes less.

## Test

`TestAJobThatPassesWhileItsNodeIsAwayHasPassed` and `TestASignalEndsTheWaitForTheNodeAndThePassStillCounts`.

## Cost

The control group may write in one folder under the node's. Notes are cleared at the node's start.
