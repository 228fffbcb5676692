# N5: a cancelled `run --resume` deleted a disk that it had never used

## Who found it

A model tester, working on the jobs part.

## How it showed

`run --resume` got TERM while the node was saving the record, and exited 75. The node finished the attach, saw the process gone,
and deleted the disk.

## Cause

A vanished job counted as failed unless it had reported `not_started`. Silence was leave to delete.

## Fix

`run --resume` attaches with `pending`, and calls `start` once the keeper has confirmed the command's start. A pending job that
vanishes leaves the disk as it found it.

## Test

`TestOnlyAJobThatStartedEndsTheDiskThatItResumed`, and the moves `pending` and `start` in `TestADisksLifeFollowsTheModel`.

## Cost

A resumed job saves its record once more, beside the running command. If `run` is killed between the command's start and that
save, the disk stays attached where it would have been deleted.

## Tried or weighed, and dropped

Reporting `not_started` after a failed attach misses KILL, and a node that is away. Calling `start` before the command leaves a
gap on the side that deletes.
